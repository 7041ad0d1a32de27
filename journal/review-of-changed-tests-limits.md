# Review of the tests that the work on time limits changed

An independent checker, a model that wrote none of the changes, read every test, checker, scenario and mark that lost or changed a line between 2c9687ad and 41a44cfd,
the tests of 5c070bfd and c21ef990, and the changes of `docs/guarantees.md` since d1846202. It ran only the six test classes that it changed, and none on earlier code.
Files that are not named here only follow a signature, lost a mark, or gained cases. No change hides a lost event or a wrong answer.

## Weaker, and repaired

| Change | Repair |
|---|---|
| `ClockPollerTest` had two cases with 500 nodes in place of 1,000, and 7b6bd9bd gave the cold start 20 s in place of 15 | All three cases have 1,000 nodes, and the start has 15 s. They pass. Two periods of polls last 10 s at that size, so messages are counted for that long |
| `CommitLimitTest` (c21ef990) followed the limit from one period to four, and any larger limit passed too | It also asserts that a task waits behind five periods of commits |
| `ForwarderTest`'s model found a name closed only by a refusal in the same request. The engine also refuses behind a duplicate whose name has closed since | `aDuplicateWhoseNameHasClosedBlocksNoLaterRecord`, which passes |
| `lostTaskDoesNotRelyOnACallOfAnotherRun` lost its mark, but the bug remains for workers of 0.4.0, and had no test | `VersionChoiceTest.lostTaskOfRelease040DoesNotRelyOnACallOfAnotherRun` is expected to fail |
| `zone-send-saturation` sends through nodes, which avoids an open bug of the SDK: a send in doubt to an absent run waits for its whole timeout | `SendSequencerTest.sendInDoubtToAnAbsentRunEndsWithinTheFailoverLimit` is expected to fail |

## Weaker, and not repaired

`unreached-methods.txt` exempts the outbox's probes, which decide when a stuck delivery is read again. Only `OutboxServiceTest` reaches them reliably, without faults of nodes.
A scenario with many large deliveries to unavailable partitions would end that. The other new line only formats a failure.

`ThreadedWorkerTest.pacedStepStartsAlthoughItsReplayReadsTheHistory` (3677af7d) required a paced step to start beside two running ones. Memory now bounds steps and no longer paces them, so the test waits for
the first result. After that, the steps would start even if their admission were lost during the read of the history. Only pacing by CPU time still depends on that admission, and this test does not reach it.

## Accepted

| Change | Reason |
|---|---|
| `CommandCostTest`: the expected failure is replaced | It demanded one remedy, a dry run of constant cost, which is still not true. The bug was the stall of sends, and `PacedRequestsTest` allows at most two such commands before a send |
| `FeatureWorkload.deliverMessage` | A node validates deliveries too, since `DeliveryRouter` submits them through its client. The harness now gives that refusal for a child with a reserved ID. Any other invalid delivery still throws |
| `PredecessorTest` | It tests the field that replaced the earlier one. A key's buffer has no closed names. The crash test of `ForwarderTest` is unchanged, and its model now stops fewer sends |
| `CreditTest` | The earlier case is fixed, and is asserted for 1,000 runs with a survival time of 100 ms. With 20 s, the mark stays on the part that is open |
| `ResetVersionTest` | Stricter: four cases that expected or allowed a parking now require the exact steps and the result. The case of the limit follows the new bound |
| `VersionChoiceTest`, also 5c070bfd | The deleted case asserted the bug. The reset that gained `force` is first asserted to be refused without it |
| `WorkerDiscoveryTest` | The limits of 3, 5 and 16 s are the same. The fake worker reports a blocked path after 1.5 s, which `ReferralsTest` requires of the SDK. A handshake in the worker's own queue is no longer evidence, by design |
| `zone-saturation` | Its limit and pinned seed are the same. Its cancellations now wait elsewhere, so seed 2 and `zone-send-saturation` were added. The checker allows the same answers for absent runs. No record shows the new scenario failing without the fix |
| `mixed-speeds` 7108 | Unchanged but for the mark. Other seeds have 23 changes of leader against a limit of 24 |
| `ErasureTest`, `KeyRetentionTest`, `ScrubNumberTest` | Every erasure now requires a scrub of all partitions, which includes the deleted cases. The numbers must still increase |
| `ConnectionMessengerTest` waits 121 s in place of 31 | The product's idle timeout rose from 30 to 120 s. The margin is still 1 s |
| `UploadWindowTest` | New, with both bounds on the window. It tests the class alone, and not its use by an export |
| `backed-up-lost-exporter` | New. It fails unless it selects an exporter to kill and that very backup is restorable. It does not cover a loss amid increments, which still repeats the backup |
| `test_steps.py` delays an invocation by 2 s in place of 30 | That still exceeds the attempt's timeout, and the whole delay now elapses |
| `StepPacerTest`, `StoreDirectoryTest` | The moved cases have the same bounds |
| `CreditTest.executingHandlerStaysWithAStalledHost` asserts the opposite of its predecessor | The earlier rule [stalled every worker](bugs/stalling-handler-spreads-to-all-workers.md). The other cases of a stalled host are unchanged |
| `DamageRecoveryTest` replaces a store only with intact peers (6d386514) | The rule is safer, and the earlier input has a case that keeps the store |
| `limit-regions`, `limit-outage`, `limits`, `version-choices`, `WorkerShareTest` | Stricter, or with further phases |

## Promises

[The earlier review](review-of-changed-tests-0.5.0.md#promises) of the guarantees stands: reboots under P7 and the programs of 0.3.0 are narrower by decision. Only ef7a4d81 has changed the page since.

`VERSIONS` has its words of 0.4.0 again, but **is weaker through a new assumption**. If a build that loses a task has not declared its calls, a run can park, or execute both branches.
Parking replaces a guess. Executing both branches is an open bug and no impossibility, since parking would avoid it at [a cost during upgrades](declared-changes.md#histories-that-cannot-be-told-apart). The row now calls it a known issue.

## Open bugs that still have no test

A run that alone exceeds a worker's heap, a refill that is slower than its partition's changes, repeated steps after a node's death or a slow connection, a lost step after a second restore, and the delays that need full load or a large cluster.
A Kotlin value class around null in a `Pair` had none either, and now has `ClassShapeTest.valueClassInAPairMayWrapNull`.

After this review, the sentence on both branches was deleted from the assumption of `VERSIONS`. The promise thus covers that case, and the README lists it as a bug.
