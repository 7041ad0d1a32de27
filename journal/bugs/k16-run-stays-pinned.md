# A run stayed pinned in an idle node's cache

Found by the simulator at ea95f00, in `retention` seed 70255. Promise: LIMIT-7.

Status: fixed

## How it showed

After all faults had ended and all runs were deleted, one node reported a pinned run for 30 s.

## Cause

An appended entry pins its runs. When a new leader overwrote it with an entry of Raft's own, the partition
learned of that only at its next command, which an idle partition never gets. A build of ea95f00 with a trace
showed that entry in the failing seed.

## Fix

The replica reports each truncation of its log to the partition, which unpins the runs at once.

## Test

`ReplicationTest.entryThatANewLeaderOverwritesWithoutACommandIsNoLongerAnnounced` failed without that report.

## Cost

None.
