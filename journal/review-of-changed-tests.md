# Review of the tests that changed with the fixes

An independent checker, a model that wrote none of the changes, read every test, checker and test script that lost or
changed a line between e02860d and 58a66f2. Files that are not named here only follow a changed signature, or gained cases.

## Checks that were lost, and are restored

| Lost | Now |
|---|---|
| The simulator's data loss on a majority beside other faults (`loseSeveralDisks`, `faults.beyond_minority`). Its replacements have no corrupt file, no volume snapshot and no overlapping random fault. | `damaged-majority-with-faults`, of which 120 seeds passed. It runs `recover`, which such a loss now needs, and has 3 replicas only. |
| A tenth of each scenario's seeds, because the rotation grew | `SimulationTest` runs 450 seeds of it in place of 400. |
| `RecoveryRuleTest`: a node that diverged halts | `wronglyConfirmedRollbackHaltsTheNodeThatDiverged` |
| `DispatcherTest`: an earlier worker does not get the run. 722c6aa replaced it with tests of the SDK alone. | `runWithRecordedDecodingRulesGoesToNoEarlierWorker` |
| `StoreCostTest.onlyVersion3CompressesRecords` did not try version 2. | It does. |

## The test that 6d16258 inverted

`suspendedSurvivorTakesTheTimeOfRestartedNode` was restored only in part. It restarts the process where the original
rebooted the machine, and it allows 1.2 s, because a silent third node is awaited for 1 s. With a reboot it still fails.
That is the open case of `bug-replication-07-late-after-suspension.md`, and now `suspendedSurvivorTakesTheTimeOfRebootedNode`,
which is expected to fail.

The simulator's allowance for clock lag has not changed since e02860d. It is narrower than that of 6d16258, and wider than
before it by the same open case: a suspension of over 1.49 s beside a rebooted peer. It applies even if a worker could be a
witness, so only `WitnessTest` and the reproduction scripts require that a worker ends the lag. The random faults of
`MajorityClockTest` allow a lag beside a reboot too.

## Accepted

| Change | Reason |
|---|---|
| `scripts/test-upgrade` | Stricter. Without `--upgrade-window` the checker allows only the newer rule, and the window from version 1 has the same bounds. The longer load covers an added rollback. Read, but not run. |
| `unreached-methods.txt` | The new lines are an empty default method, and code for nodes and workers of earlier releases. |
| `damaged-majority` (3b9515d) | It checks each group that has both damaged voters, where one leaderless group used to suffice. If a move has left no such group, none needs a recovery. |
| `WitnessBudget`, `CORRUPT_FILE_AFTER_KILL`, `RandomFaultTest` | Stricter. Rollbacks and corruptions no longer wait for a healthy cluster. |
| `RecoveryTest`, `RecoveryRuleTest`: two empty disks, or copies of all, no longer resume alone | That could lose acknowledged entries (P1). `StaleDiskTest` checks the wait and the resumption. |
| `ReconfigurationTest` | The promotion also names the voter that it replaces. Plain promotions have two new rows. |
| `ResendTest` | The delayed attempt gets the refusal of the first one, and the target must still have no event. |
| `CodecVersionTest` | The helper continues after a commit without entries. The expected values are unchanged, and another test forbids a needless commit. |
| `MissedSplitTest` | It only gained cases. |
| `DispatcherTest`: a failure after a step started no longer parks at once | The next build must be told of the earlier one. |
| `OutboxTest`, `SealingTest`, `PartitionEngineTest` | Version 2 behaves as released, and version 3 has the former expectation. |
| `HttpConnectionTest`: a reset in place of a close | The half-closure has its own test of the same reservation. |
| `old-worker-repeats-step-in-other-order.py` | The old worker still has 20 s alone, and the verdict covers all calls. |

## Intermittent failures

Each test that was marked `@ExpectedToFail` at d1b5407 failed for the reason that it names. Two tests depended on timing,
although neither was seen to fail:

- `SecuredClusterTest`: an answer could come first. The request and `close_notify` now share one write.
- `OverloadTest`: one batch had to exceed 500 refusals a second in a cold JVM. It now has up to ten batches.

Five JVMs on two cores repeated the tests of worker threads, HTTP, sockets and RocksDB for 200 s: 7,314 executions, no failure.

## Later changes, up to 8edfeafe

Another independent checker, a model, read these. Where a row has a count, it ran the test against broken code.

| Change | Verdict |
|---|---|
| Scenario `fork` (05015034) | Accepted, but weaker. Any missing entry excuses a refusal, not only a delivery. A verifier that refuses every dependency fails 2 of 12 seeds. |
| `MissedSplitTest` (a6cdf033) | As strict. The cut only establishes the precondition that the test already asserted. |
| `SplitTest` (d8741b83) | As strict. With the repeated removal, its 1 changed case still fails without the wait for the sync. |
| `StaleDiskTest` (d8741b83) | Stricter: three delays, one leader, and a later write. It gives the catch-up 4 s more. All 3 cases fail without the only voter's wait. |
| `RecoveryRuleTest` (27f0185a) | Stricter. The node must start trusted, so only a peer's evidence can satisfy the unchanged assertions. |
| `resetSupersededMember` in `unreached-methods.txt` | Accepted. It needs a cluster that began with one node. It also ran on real processes, which converged. No random fault reaches it. |
| `Version1RunTest.resendThatVersion1Delivered*` (3b4856de) | Accepted. The assertions are unchanged. The added millisecond drops one case: a re-send stamped no later than its source's close, which the new rule stores twice. |
| `ForkDeliveryScenario` (dd4dac0b) | The old checks are unchanged. `fork-across-transfer` fails 7 of 24 seeds without the receiver's record. It accepts any refusal: 6 of 6 pass if every dependency is refused. |
| `FormatSweepScenario` (9e3f8a67) | Stricter: it gained a check, and 1 s before the restore. 6 of 6 seeds fail if no earlier re-send is recognized. |

## Later changes to tests of the SDK and of webhooks

An independent tester, a model that wrote none of them, read these at 8edfeafe, and ran the first four rows.

| Change | Verdict |
|---|---|
| `HandlerThreadPoolTest` (30311981) | Stricter. The same 5,000 jobs, with four kinds of `ThreadLocal`, and it must now pass. |
| `ScopeReplayTest`, rewritten loops (7417d653) | As strict. The retried step has the same workload and assertion, and must now pass. The new expected failure fails on two different keys. |
| `WebhookRoutesTest` (93c59e6c) | As strict. The same requests and assertion fail on two reference IDs. A new test requires those two, so the expected failure can never pass. |
| `json-node-is-refused.py` (ed967414) | Weaker in one of nine cases, and accepted: a null tree in a step result must now park. VALUE-8 requires that, and ea95f00 did it. The script does not check why the run parks. |
| `CodecVersionTest`, `RestoredBuildsTest` (7417d653) | A renamed field, with the same expected values. |
| `BuildIdsTest`, `WorkerHarness` | Extracted helpers and new cases. |
| `AnnotatedClassTest`, `CustomCodecTest`, `SecuredClusterTest` | Stricter. They lost only `@ExpectedToFail` marks. |

## Later changes, 007ccbc8 and 3865a730 to da364e6e

A developer who wrote none of them, a model, read these. Where a row has a count, it ran the test against broken code.

| Change | Verdict |
|---|---|
| `OutboxServiceTest.unavailablePartitionDoesNotExhaust*` (007ccbc8) | As strict. The same bound applies to the reserved and to the unanswered bytes. Before and after the change, 0 cases of the class fail if `hasRoom` lets each destination hold the whole capacity. |
| `OutboxServiceTest.manyUnavailablePartitions*` (007ccbc8) | As strict about reads: the case of 16 partitions now runs through the service and passes. The accepted heap grew to five shares. 90 partitions are expected to fail. |
| `AttemptExpiryTest` (3a375a50) | Accepted. The three engine tests that it replaces were expected to fail, and each has a case. 7 of 10 cases fail if an attempt expires at its deadline. It checks only the client's stamp, and leaves the node's refusal to `ClientSessionTest`. The attempts of an earlier SDK still last until their deadline, which no test shows any more. |
| `DeliveryFenceTest.sendIsReportedAsUnknown*` (3a375a50) | Stricter: one code, in place of any but `RUN_NOT_FOUND`. Its former name promised "delivered". 2 of 2 cases fail with `ACCEPTED`. |
| `ForkTest` (947e8b69) | As strict. Extracted helpers with the same seeds, delays and assertions, and a new case. |
| 3865a730, d6e8b107, e26f06da, da364e6e | Only new tests or documents. |

## Later changes, c182902c to 7e28daf0

An independent checker, a model that wrote none of them, read these. It ran each test that it tightened, but none against broken code.

| Change | Verdict |
|---|---|
| `DispatcherTest.restartedWorkerDoesNotGet*`, scenario `steps` (c7638579) | Not accepted. Both required the periodic retry of HANDLER-5, and now forbid it for a `WorkerCrash`. That needs [a fix of the product](bugs/new-crash-loop-parks-correct-run.md). Its author kept the change, because the requirements now ask for exactly that; the reviewer had not been given them. |
| `GeneratedClassTest` | Weaker, and accepted: an event may lose a one-way property or the digits below its pattern, since ea95f00 says that annotations apply. It also still allowed an error. Tightened: none for a pattern or a read-only property. |
| `EnginePropertyTest` | It ignored the remaining retention. Tightened: the model computes it. |
| `AttemptExpiryTest` | It lost its send-with-start, which is back. The former expected failure imitates the node's refusal, which `ClientSessionTest` checks. |
| `RewindTest` | A helper turned the jumps of days in two old cases into steps of 1 s. The jumps are back. The former expected failure gained uptimes and 10 ms, within WAIT-8. Its old expectation is still expected to fail after a reboot. |
| `TestRun.deliverNext` | It let any fenced delivery be dropped. Tightened: only background work, the property test and two cases of a purged receiver allow that. |
| `SimulationTest` | The test of `race` seed 4023268 was deleted. It is back and passes, though later commits may have changed that seed's schedule. |
| `ForkTest` | `deliveryWithoutANodeHello*` stopped retrying, so any timeout satisfied it. Tightened: it requires the refusal's code and message. The case of the logged split only lost its mark. |
| `OverloadTest` (99ee0a30) | The ten batches are needed, but allowed 30,000 refusals before a rise. Tightened: the advisor's deterministic test requires it within 1,000. |
| `RetentionTest` | Accepted. The purge is a minute later than END-11 said, which DEAD-5 needs. `DeliveryFenceTest` checks both sides of that minute. |
| `TimeWitnessTest` | Accepted. Only the epoch's bound follows the correction, and `WitnessTest` shows that the other confirms no step. The README lists what remains. |
| `Version1RunTest` | Accepted. The dead letter after 17,000 entries may wait for background work, and has more assertions. |
| `discardUncommittedSplit` in `unreached-methods.txt` | Accepted. It needs a copy within one round trip of a split, which `ForkTest` arranges. |
| `ClientSessionTest.nearlyFullDisk*` | As strict. The delivery has the position that a member sends. |
| `CopyScenarios`, `ForkDeliveryScenario`, `FormatSweepScenario`, `WaitChecker`, `ClassGenerator` | Stricter. |
| Other tests that lost `@ExpectedToFail` | The same assertions. `CodecVersionTest` has three more ways to call the mapper. |
| Other tests, harnesses and both scripts | New cases, signatures or options. |
