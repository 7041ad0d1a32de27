# Runs that many unrelated worker losses hit start late

Found by a fault run, in which one of two workers was killed every second
([the runs](task-lifecycle.md#runs-that-kill-workers)). Promise: WAIT-9, HANDLER-8.

Status: open

## Cause

`SuspectQueue` starts runs with five or more losses at growing intervals, to find a run that kills workers. Runs
whose steps outlast the workers collect as many losses, and wait for each other: 0.5 s each at seven losses.

## Why it is open

No fix was built. A limit of 3 s on the wait would start all of them before a run kills its worker later in a
step. That run would then never execute alone, and never be parked.

`CreditTest.runsThatManyUnrelatedLossesHitStartWithinFiveSeconds` is expected to fail.
