# After a failover, many limit names or workflows make unrelated timeouts up to a minute late

Found by an independent tester, a model, at d1846202 (sizes/01 and sizes/02). Promise: P7.

Status: fixed

## How it showed

With 10,000 limit names, or 2,000 hosted workflows beside a backlog, timeouts of other workflows were 25 s late after one node had stopped.

## Cause

Each queue of a new leader began with a scan that seeks in every used slot, so the work was names times slots. The scans of timers waited behind those, in one queue of the read budget.

## Fix

`IndexDiscovery` serves all new queues of an index with one pass, which alternates between the stored and the requested names. A queue then scans only the slots in which it has entries. Timers have their own share of the read budget, which listings gave up, so they wait only for the scans that are in flight.

## Test

`StormTest.workOfANewLeaderDoesNotGrowWithTheNumberOfWorkflows`. On four busy cores, the reproductions' latest timeouts were 0.1 s and 3.2 s late, in one run each.

## Cost

A new leader reads its due entries one scan later. A limit's queue keeps a bit for each slot.
