# Review of the tests that changed in 0.4.0

The reviewer is a model that wrote none of the changes. The review covers b9cf1b68 to 1dbfd463.

## Method

A script matched the test methods of both ends by name. Up to 56938050, 148 had another body, and 79 passing tests and 35 expected failures had
no successor of their name. I read those diffs, the later commits, and the diffs of the simulator and the verifier. Of the test helpers I read those
of time, disks, dispatch and the engine, but not those of the storage, HTTP and CLI tests. Tests that are only new were not reviewed.

## Tests that had become weaker

| Test | What was lost | Now |
|---|---|---|
| The simulator's bound on postponements (42e903a7) | After seeds had failed, the bound went from the allowed lag to the sum of all nodes' suspensions, in every seed. That hid [a regression](bugs/new-postponement-without-lag.md) | Seeds that allow a lag have the old bound again. The others kept the loose one until the fix, and `PostponementTest` applied the old one as an expected failure |
| The same commit's rule that a postponement counts as lateness | It applied to timeouts, but not to events that won late. No test showed that either check can fail | It applies to both. `HistoryCheckerTest` has three more tests |
| `backlogOfASmallWorkerIsNotDelayedAfterCommitsHaveBecomeSlow` | It passed because it skipped its first 25 rounds. Its old body still fails | The old body is an expected failure again. The new one has its own name |
| `anyTwoOfManyNodesReportTheUptimeOfACommonMachine` | It was deleted, but still fails, and uptimes still measure outages during a possible lag | Restored as an expected failure |
| The clock getters of `UnmappedGetterTest` | They moved to a replay, which ignores any value. Three classes of other tests were not tried in a new run | The refusal in a new event is asserted, and the three classes are listed |
| The wrong clock of one of two survivors, in `SuspensionTest` | It ended after 10 minutes instead of an hour, and so before the quarantine does | It continues for an hour, and passes |
| The retries of a run that kills workers | The check across a change of leader shrank from 63 s to 3 s | The test of doubling intervals has a case that changes the leader in each, and passes |

## Verdicts

| Group | Verdict |
|---|---|
| Deadlines in the simulator | Stricter: no deadline may move, and a suspension that the wall clock cancels is no longer turned into a pause. Postponements were weaker, as above |
| `RewindTest`, `CorrectionTest`, `WorkerTimeTest`, `ClusterTimeTrackerTest` | As strict for explicit corrections. The dropped tests were of rewinds by restart, which version 4 lacks. Only `ReleasedVersionsTest` still checks those rules of version 3 |
| `CatchUpTest`, `TimeAdjustmentTest`, `SuspensionTest` | Still exact. The margin of 60 ms instead of 50, and the possible lag beside one wrong clock, are changed promises |
| Deliveries | As strict for the new promise. The tests of ordering by time still run at version 3. Some now give the clocks a new epoch directly, and so bypass the controller |
| Restored versions | Justified: a guess became a refusal |
| Value shapes | Stricter for new runs. Weaker for new events of open runs of 0.3.0, which can now park; that is a changed promise and a known issue |
| `quorumOfRestoredVolumesWaitsForTheOperator`, `isolatedFounderWaitsWithoutATraceOfItsPeers` | Same assertions in an easier case: the state file survives. The old cases, without any evidence, are not fixed, and are now an assumption. Both tests fail if the state file is ignored |
| Disks in the simulator | Stricter: no witness directory by default, and no operator confirms a disk. Deleting the state file keeps the peers' marks under test |
| `LostMajorityScenario` | Accepted. The operator recovers the same groups as before, and stops only once no leader has a suspect majority. No limit changed |
| Crash retries, `StepScenario` | Justified by the retry. The scenario finds a short interval, but hardly a missing exclusion of builds, which `DispatcherTest` finds. A new build that is attached only to other nodes is no longer requested at once for such a run; that test went with its code |
| Forks from learners, refills, placement | As strict or stricter. The seed of `recoveredPartitionServesAfterItsSecondVoterFails` passes without the fix, by its author's account, so only `recoveredPartitionNeverHasTwoVoters` guards it |
| Earlier releases | The deleted tests need programs that are now refused. Digests of versions 1 and 2 were only added. No process test remains of a corrupt patch |
| `unreached-methods.txt` | Accepted, less one stale line. The new lines are defaults, validation and rare branches with unit tests. The package `migration.log` has left the seeds' coverage, although it holds the rules that decide answers during a rolling upgrade |
| `ArchitectureTest` | New, so it weakens nothing. It names its two exemptions |
| The verifier | Stricter: it accepts only today's rule for dead letters. It ignores `postponedMs`, and so can report a false violation after a suspension |

## The 62 expected failures

| Count | Outcome |
|---|---|
| 7 | Pass with an unchanged body |
| 9 | Pass with the same assertion in another setup, the two disk tests among them |
| 21 | Assert a changed promise, mostly a refusal |
| 6 | Assert the documented outcome of an assumption |
| 7 | Deleted, since they need a program of 0.1.0 or 0.2.0 |
| 10 | Still expected to fail |
| 2 | Still fail, and were restored by this review |

## Planted bugs

| Bug | Found by |
|---|---|
| A commit skips the clock round | `DeadlineConfirmerTest`; 14 of 20 seeds of `stopped-clocks` |
| A catch-up postpones nothing | `CatchUpTest`, `TimeAdjustmentTest` |
| A send is not bound to an instance | `AddresseesTest` |
| A lookup misses a receiver younger than 500 ms | 7 of 8 seeds of `sendsAcrossACorrectionTakeEffectBetweenTheirCallsAndReturns`; 20 of 20 of `run-sends` |
| The state file contradicts nothing | Both disk tests above |
| No getter's shape is refused | 53 of 63 cases of `UnmappedGetterTest` |
| A parked run returns to a build that it killed before its retry time | Seven tests of `DispatcherTest`; only 1 of 100 seeds of `steps` |
| A parked run is retried every 5 s | 15 of 100 seeds of `steps`, of which about one in six has such a run |

## Two later changes

Another model, which did not write them, reviewed two tests of `RocksStateStoreTest` that changed with the base level of 8 MiB. `sizeEstimateIncludesBlobFiles`
has the same assertions, and now also waits for the blob file. `deletedBlobsFreeTheirDiskSpaceWithoutFurtherWrites` deletes 40% instead of 20% in its middle round, with 3 MB of
slack as before. It no longer shows that 20% is reclaimed, which was a side effect of level 0 and is below the garbage that blob files may keep.
