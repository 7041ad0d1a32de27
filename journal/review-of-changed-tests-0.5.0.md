# Review of the tests and promises that 0.5.0 changed

The reviewer is a model that wrote none of the changes. It compared every modified or deleted test, checker, scenario and fault schedule,
and every changed line of `docs/guarantees.md`, between d1846202 and 20736804. It only read: nothing was built or run.
Tests that are new in 0.5.0 were read only in part, where a later commit changed them.

## Weaker without justification

| Change | What is lost | Smallest repair |
|---|---|---|
| Scenario `reboots` runs `cluster confirm-disks` whenever the workers and a quorum have rebooted | With four or five nodes it also confirms while another node has kept running. The decision and the promise allow a wait only if no process has. A needless wait passes | Confirm only if all remaining nodes have rebooted. If seeds then fail, fix the verification |
| `MemberCluster.verifyKeys` ignores the destination of a move, since `ReplayingSurvivorTest` failed | The old check was wrong during a move, but the replacement is looser for every caller: a move that never ends passes, and its destination is not checked | Wait until no partition has a move, then make the exact check |
| `DiskVerificationTest.clientOfOneNodeVerifiesTwoNodesAfterAPowerLossOfAll` allows 3.5 s, where its predecessor allowed 3 s | The decision covers the client's mark, but not the limit. The journal's entry on restored disks does not record that cost | Add a case in which both nodes get a mark, with 3 s. Record the further 0.5 s of the indirect case |
| `VersionSwitchTest` is deleted | Its guard, the comparison of versions in `HandlerCache.canResume`, remains and acts at the switch from 4 to 5. No test of the SDK now switches the version under a cached handler | Port the test to that switch, and assert that the handler is replayed |

## Justified by a decision

**Programs of 0.3.0 are refused.** The tests of stored data, histories and backups remain.

- Deleted: `EarlierClientsTest`, and the cases for version 3 or its programs in `RunMessengerTest`, `HeaderStorageTest`, `LabelsTest`, `ReplyTest`, `CodecMarksTest`, `RefillTest`,
  `ReconfigurationTest`, `ProposerTest`, `RestoredVersionChoiceTest`, `UnknownFirstWorkerTest`, `ClientSessionTest` and `ConnectionMessengerTest`.
- Moved to versions 4 and 5: `FieldVersionsTest`, `DispatcherTest`, `ClusterClientTest`, `GrowthTokenTest`, `ControllerTest`, `scripts/test-upgrade`.
  `GrowthTokenTest` still covers the token that `ControllerTest` no longer asserts.
- They log the earlier state directly, or avoid version 3: `LostVersion3TaskTest`, `FormatSweepTest`, `RestoredBuildsTest`, `RetentionServiceTest`.

**Rebooted quorums and moved volumes wait.** Each wait that changed a setup has a test of its own.

- The other changed cases of `DiskVerificationTest`, and `StateFileEvidenceTest`, `ForkTest`, `IdleClientTest`, `DiskMarkTest`, `RestoredFounderTest`, `FormationTest` and `confirmed-volumes`.
- The two deleted cases of `DiskVerificationTest` tested the detection of silence, and asserted the loss of K3. The cases of the new commit rule are stricter.
- `restoreTwoMachines` now gives the third node 300 ms to store marks. So the detection of a younger snapshot of two whole machines is not shown.

**The default rotation has more scenarios.** `SimulationTest` has 600 seeds for 450, and the same assertions. By the author's count, the five random scenarios get about 120 for 140.

## Justified by a bug that the old test asserted

| Test | Bug |
|---|---|
| `SubmissionQueueTest`, `MailrunClientTest` | K17: the block ended after 100 ms |
| Python's `test_definite_refusal` | sdk/01: a refusal settled a lost attempt. Both cases remain, with the opposite expectation |
| `WebhookRoutesTest`, `StandardWebhooksTest` | An unlisted type got 200 and was dropped |
| `ForwarderTest`, `ConnectorTest`, `RecordMapperTest` | connectors/05 and 09, audit/07, and the default reference ID. `ForwarderTest` still retries `unauthenticated` |
| The test kit's `RepairTest` | A refused reset made a dead letter |
| Scenario `key-expiry` | features/04: a key forgot the reference IDs of a holder that still existed. The limit is the same |
| `CompatibilityTest`, `BackupFileTest` | Forks of different clusters shared an ID, and keys were counted as runs |

## As strict, or stricter

- Restored: `FaultSchedule.switchQuorum`, `quorumOfRestoredVolumesWaitsForTheOperator`, `isolatedFounderWaitsWithoutATraceOfItsPeers`, and `prefixes` in the rotation.
- Three expected failures now must pass, in `WorkerTimeTest` and `ScenarioTest`. The seed of K54 passed before its fix, so only the new case of `WorkerDiscoveryTest` proves that fix.
- af6f7ca5: the gossip test was wrong. Its workers sent no heartbeat, so after 1.25 s the measured round lacked their own nodes' sightings. It now has them, under the same limits.
  No test bounds what it had measured by accident: a node with silent workers sends one request for each workflow in a round.
- `unreached-methods.txt` has two more entries. Both are new code for programs or markers of 0.4.0, and have unit tests.
- `value-cases.json` is new. Its case for excess digits now has ten, and the case for `Date` is in `PayloadCodecTest`. The moved Python tests keep their assertions.
- The remaining changes add cases or checks, or follow a signature or a message. No check of `mailrun verify` was loosened.

## Promises

| Line | Verdict |
|---|---|
| The new labels, `KEY_EXPIRY`, rebooted voters, the backup location's mark, ignored webhook types, copies of machines, the assumption on rollbacks and its examples | As strict, or stronger |
| Reboots and moved volumes under P7; the refusal of 0.3.0 | Narrower, by decision. The wait of moved volumes with all voters up goes beyond K2, and follows from K1 and from the restored tests |
| `VERSIONS` | Narrower, as directed: a run parks where the version was guessed |
| `ERASURE`, `CLOSE_ON_TIMEOUT`, `CLOSING_TIMES` | Narrower in wording only. The manual of 0.4.0 already stated that a restore undoes later erasures (K35), that a `queued` event can become a dead letter, and that a reset reopens names |
| The assumption of `SEND_ORDER` | The caller's 100 ms are gone. It omits two limits that the guide states: a retry of a later send skips the failed one, and the client remembers 100,000 blocks |

## Not confirmed

- The other tests that the inventory lists as weakened before 0.4.0 were not restored, and this review does not confirm them. Among them are the rates of `limit-regions` and
  `limit-slow-link`, `WorkerShareTest`, the margin of the time checks, and the log bound of `IdleCheck`.
- b065ddfe withdrew the fix for random values after a restore, so `RestoredRandomValueTest` is expected to fail again. The bug is open: its known-issues row and the new caveat in `backup.md` do not fix it.
- `mixed-speeds` failed 4 of 40 seeds by its author's count, against 1 of 22 and 1 of about 70 for 0.4.0. Its limit is unchanged, and the cause is not traced.

## Repairs after the review

All four weaker changes were repaired as the reviewer proposed. `reboots` calls the operator only if every node and the workers have rebooted, and passed 150 seeds.
`verifyKeys` waits for a pending move, and checks all holders again. `DiskVerificationTest` has a case with the former limit of 3 s, and `VersionSwitchTest` covers the switch from 4 to 5.
Of the later changes, a model that had not written them read those of `ConnectorTest`, `PartitionStateTest`, `StepPacerTest` and `WriteAheadLogTest`. Each follows a deleted mechanism or
replaces the assertion of a bug. The other later changes have not been reviewed.
