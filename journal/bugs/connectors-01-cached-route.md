# A cached route denied a key for ever

Found by an independent tester, a model, at d1846202 (connectors/01). Promise: SEC-14.

Status: fixed

## How it showed

A run outside a prefix had held a key. After a run inside the prefix claimed it, one node still answered 403 to every send.

## Cause

`SendSequencer` addressed the send to the cached holder. Its leader denied that before the run could answer `KEY_MOVED`, and the route stayed.

## Fix

A denial of an attempt on a cached route drops the route, and the send is looked up again. Comparing the route with the send's
`caller_prefix` came first, but misses an SDK client, which does not know the prefix of its own token.

## Test

`SendSequencerTest.denialOnACachedRouteIsRepeatedOnACurrentOne`.

## Cost

A send that is rightly denied takes two more round trips if its route was cached.
