# Independent review of changed tests

A replaced fault test must be as strict as the original. This review, by someone who wrote none of the changes,
covers every changed test from ea95f00 to ae81ef2, and the listed ones since 7311692.

## Strictness was lost

| Test | Finding | Action |
|---|---|---|
| `MembershipChangeTest` | It allowed an election timeout after a removal. Nodes can reach the deleted hand-over: a voter may win an election while its removal is uncommitted | Test and `nominateSuccessor` restored |
| `StormTest`, 30 ms for unrelated timeouts | 20 ms passes again | Restored |
| Fitness scenarios | They no longer drew small limits. With those, 1 of 900 seeds missed the 150 ms for a probe, and none missed P7 | Half of the seeds draw them again, with 500 ms for a probe. 5,400 pass |
| `MajorityClockTest`, random faults | No machine rebooted any more | Both kinds of restart run. A covered lag is still allowed where [no clock can decide](clock-lag.md) |
| `MajorityClockTest`, 1.2 s for 150 ms | The vote waits 1 s for a silent node | A second case has 150 ms with all nodes answering |
| `LeaderHandoverTest`, no majority with disk space | The case was dropped, and fails: leaderships now move to the node with space. That changes no answer | A new case allows one transfer for each group |

## Weaker, and accepted

| Test | Reason |
|---|---|
| `CommandWindowTest`, 3/2 of the leader's limit for 6/5 | A deliberate trade for recovery from a pause, which a new case checks |
| `IdleCheck` | It is tighter on sealed segments, but no longer bounds the open one. `WriteAheadLogTest` bounds all files by the disk's capacity |
| `StormTest`, the rate under slow checkpoints, and the deleted case of absent workers | The floor is now 2,000 timeouts a second, checked within 5%. Timeouts no longer wait for workers; three new cases check that others overtake them |
| `CatchUpTest`, a restarted leader's checkpoints; `CheckpointHistoryTest`; the penalty tests; patch costs in `StoreCostTest`; draining the record log | The mechanisms are gone. The fitness scenarios demand 5 s where the penalty had 60 s |
| Read and segment counts in `SealingTest` and `RecordLogStoreTest` | Costs of a changed layout, not fault tests |

## As strict or stricter

| Test | Reason |
|---|---|
| `OutboxTest`, `ResendTest`, `TestRun`, `StartConflictTest` | A late attempt has another answer, and still adds nothing. `DeliveryFenceTest` replaces the deferred start |
| `KeySetMachine`, `LeaderHarness`, `TimerServiceTest`, `ClockBudget`, `DispatcherTest`, `HistoryCheckerTest`, `lossy-link` | They assert more, or exempt less |
| `corrected-clocks` | Half of its seeds are unchanged |
| `steps` of the fault runner | The completion limit included a slow step's repeat after a worker's death, which is permitted. The limit and the check of repeats are unchanged |
| `TaskTest`, backoff | It expects the same delays, and early retries have a test of their own |
| Purges in `StoreCostTest` and `ItemPrefetchTest` | The last read must now outlive a continue-as-new. Both still assert the deletion |

The review itself changed `DispatcherTest.tasksAreBoundedInBytes…`: its two workers attach one after the other, with the same counts.

`ThreadedWorkerTest.onlyATaskWithUnrecordedWorkIsReclaimed` counted a replay as a second run. 8e6f720 fixed that, and
40 repetitions passed on a loaded machine.
