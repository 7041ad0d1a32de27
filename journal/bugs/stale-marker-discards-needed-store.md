# A node discards a store that its peers have come to need since it stopped

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: P1, with a majority that fails only after the stop.

Status: fixed

## How it showed

A node stopped for an unreadable archive file while all other replicas were fit. One or both of its peers were then destroyed. Its next start moved its store aside without asking them,
although nearly all of it was readable.

## Cause

The marker `UNREADABLE` recorded that the store was redundant at the stop, and the next start trusted that, however much later it came.

## Fix

Every start that would discard an unreadable file asks the other voters. The marker has lost that line. A store with a wrong checksum is still moved aside without that question.

## Test

`DamageRecoveryTest.storeIsKeptIfOtherReplicasHaveFailedSinceTheNodeStoppedForIt`. `storeIsReplacedOnlyIf...` asserted the old rule, and now has intact peers.

## Cost

Peers of 0.4.0 cannot answer. Beside them, such a node keeps its store until they are upgraded.
