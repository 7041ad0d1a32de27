# Runs that many unrelated worker losses hit start late

Found by a fault run, in which one of two workers was killed every second
([the runs](../task-lifecycle.md#runs-that-kill-workers)). Promise: WAIT-9, HANDLER-8.

Status: open; the delay no longer grows linearly with the number of runs

## Cause

`SuspectQueue` starts runs with five or more losses at growing intervals, to find a run that kills workers. Runs
whose steps outlast the workers collect as many losses, and wait for each other: 0.5 s each at seven losses.

## Partial fix

A harmful run ends its worker within five times its last survival time. After that time, `SuspectQueue` divides the interval by the number of further
starts. 1,000 runs with seven losses and a survival time of 100 ms now start within 5 s instead of 512 s
(`CreditTest.suspectsStartFasterOnceTheWorkerHasOutlivedTheirSurvivalTime`). By calculation, dividing it from the first start would take dozens of further
worker deaths to isolate a run that kills its worker after 20 s among 1,000.

## Why it is open

Runs still wait for five times the survival time. A limit of 3 s on the wait would start all of them before a run kills its worker later in a
step. That run would then never execute alone, and never be parked.

No order of starts keeps both promises. Take one worker at a time and two runs with steps of 60 s. In world A, the first run's step
halts its process at a process age of 20 s. In world B, the second run's does. In world C, an operator kills each process at that
age. As long as both runs start within 5 s, the nodes and workers observe the same in all three worlds, and so act alike:

- If they go on so, the innocent run of A and B never completes, against HANDLER-8: "One run's ... crashes do not hold up others".
- If they park a run, it is innocent in two worlds, against HANDLER-4: "Only a failing handler parks its run".
- If they hold a run back beyond 5 s, they do so in C too, which is this bug.

A higher threshold than five losses only postpones the choice. This does not show that the present intervals are the shortest
possible, or that spare workers could not separate the runs sooner.

`CreditTest.runsThatManyUnrelatedLossesHitStartWithinFiveSeconds`, with a survival time of 20 s, is expected to fail.
