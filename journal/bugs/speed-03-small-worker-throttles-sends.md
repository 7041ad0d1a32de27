# After a surge, one workflow's small worker makes a node refuse most sends

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: one workflow's slowness holds up no other.

Status: fixed

## How it showed

With an fsync of 40 ms, a surge of 3 s beside the backlog of another workflow's worker with four tasks left the admission limit at 64. The idle node refused 92% of the sends for minutes.

## Cause

A regression of the admission that follows the handlers. Runs that waited for a worker with short steps counted as waiting for the node, and the low limit then kept the overload alive.

## Fix

Waiting runs count only while the loop is saturated, since fewer sends speed up nothing else.

## Test

`DispatcherTest.waitingRunsAreBlockedByTheFractionOfTasksThatWaitForASaturatedLoop`.

## Cost

Handlers can again fall behind without bound in an overload of the disk alone, as in 0.4.0.
