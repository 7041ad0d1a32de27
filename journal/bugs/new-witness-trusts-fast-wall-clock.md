# A witnessed suspension made a fast wall clock the time of the cluster

Found by the simulator, in `mixed` seed 200575 at c631f97c. Promise: P6.

Status: fixed

## How it showed

After a suspension of 4 s, an event was stamped ahead of true time. One node's wall clock was 216 ms fast.

## Cause

[The witness](replication-07-late-after-suspension.md) let a node step to its wall clock if that was
within 1 s of the worker's bound, and that node then outranked its peers.

## Fix

The node steps to its wall clock only if that is within the worker's drift and 5 ms of the bound. Otherwise it
steps to the bound, and reports the rest as a possible lag.

Always stepping to the bound failed: peers follow only a node whose two clocks agree, so two cases of
`witnessEndsLagBesideRebootedNodes` kept a lag.

## Test

`WitnessTest.witnessDoesNotMakeAFastWallClockTheClustersTime` and the seed failed without the fix.

## Cost

With a fast wall clock or a slow link to the worker, peers that have no witness of their own keep their lag.
