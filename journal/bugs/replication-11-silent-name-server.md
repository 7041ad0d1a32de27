# One silent name server kept nodes from reconnecting

Found by an independent tester, a model, at ea95f00. Promise: STORE-2, P7, MEMBER-3.

Status: fixed

## How it showed

With the first of two name servers silent, paused nodes stayed unready.

## Cause

Each lookup waited 1 s for the silent server, and a peer link needs two lookups within 2 s.

## Fix

`HostResolver` also asks the next server after 200 ms, and takes the first answer. A cache of the last address
was not chosen, because a name that moved must take effect at once.

## Test

`HostResolverTest.aSilentNameServerDelaysALookupByLessThanItsTimeout` failed without the fix. The tester left
no script, and the case was not repeated on real processes.

## Cost

A name server that takes over 200 ms causes a second query.
