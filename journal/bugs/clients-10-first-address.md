# Only the first address of a host name was tried

Found by an independent tester, a model, at ea95f00. Promise: CLIENT-1, CLIENT-10.

Status: fixed

## How it showed

One name resolved to three nodes, of which the first was down. A new client never connected.

## Cause

`HostResolver` returned one address.

## Fix

It returns all of them. `NettyNetwork` moves to the next address of a name when a connection does not open,
and stays there.

## Test

`NettyNetworkTest.movesToTheNextAddressOfANameAndStaysThere`. It failed without the fix. The tester's script
exits with 0.

## Cost

None.
