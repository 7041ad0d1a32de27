# Review of changed tests and of versions 1 and 2, up to 4de6d4b8

By an independent checker, a model that wrote none of the changes. It found no bug, and ran no test against broken code.

## Tests that changed after 7e28daf0

| Change | Verdict |
|---|---|
| `TestEnvironmentTest` | It allowed the purge at any time within the documented minute. Tightened: the letter is unlisted at once, and the run exists after 59 s, but not after 60 s. |
| `DispatcherTest.holdLastsWhileWorkersAttach*` | Narrower, and accepted. It needs a pending handshake, because its former inputs now require the hold to end within 5 s. A worker that has not connected after 3.5 s counts as cut off. |
| `DispatcherTest.runsCountAsDelayedOnly*`, `runThatLoadsWhile*` | Narrower, and accepted. The same assertions follow one fast commit. The former expected failure covers commits that were always slow. |
| `TimeWitnessTest` | Narrower, and accepted. A decrease within one known epoch is no correction, and a new test requires that. Four other pairs of epochs keep the bounds. |
| `CodecVersionTest.*OfItsGeneration` | As exact, with another value. The former one required [a bug](bugs/new-handler-decoding-switches-rules.md). |
| `DeliveryFenceTest.receiverThatStartsAfterARewind*` | Stricter: it must pass. Its rewind now has a new epoch, as a restart does. The former case, without one, has no test. |
| `ConnectionMessengerTest.fencesACopy*` | As strict. For 0.1.0 it requires the message that stops that release, in place of a flag that it ignores. |
| Two reclaim tests that let the reconnect period end | As strict. The bounds are unchanged, and the period has its own tests. |
| `ScopeReplayTest`, `ListingsTest`, `ObsoleteMapTest`, `AnnotatedClassTest` | Stricter. They lost `@ExpectedToFail` marks and kept their assertions. |
| `FormatSweepScenario`, `ClockBudget`, `FaultSchedule` | Stricter: two more checks, more wrong clocks, and fewer corrections. A given seed may have another schedule. |
| Others | New cases, extracted helpers, or the changes of [the previous review](review-of-changed-tests.md). |

Sixteen of the 17 new expected failures ran without their mark, and each failed for its stated reason. The input of the one in
`DecodingCheckTest` ran in a separate program, which lost the value as stated. `ForkTest.requestForwardedWithoutANodeHelloIsRefused`
requires the refusal of an ordinary client's start, so it can never pass.

By reading, no new test depends on timing. The threaded cases of `QuotaParkingTest` and `DeadLetterStepsTest`, and one of
`DecodeErrorCommitTest`, ran ten times: 154 executions in those classes, no failure.

## Versions 1 and 2, after 6b4c81d0

- By reading, each change to what an entry does needs version 3, or a field or state that only version 3 has. A leader sets the new header
  fields only from version 3, and an outbox derives `precedes_time_epoch` from one of them. `preceding_bytes` is now a sum, which earlier
  replicas apply by the same rule.
- `SeededWorkload` gave the digests of both releases on 48 new seeds each.
- One node of the earlier build stored 70 s of `verify record`, with one restart, and was killed. This build opened its directory and
  finished the workload. `verify check` found no violation in 6,880 runs.

One lead was false. The SDK sets `key_index` and `earlier_step_counts` without a version check, and `CommandVersions` refuses them
below version 3, as a test with a version 2 engine showed. But `TaskRouter.supportsWorker` gives this SDK no task there (UPGRADE-3),
so that test and its fix were discarded.

## Later changes, up to 8bf1b795

Another independent checker, a model, read these, and ran none against broken code.

| Change | Verdict |
|---|---|
| `RestoredFounderTest` (d8e2c47c) | Stricter. One case lost its `@ExpectedToFail` mark and kept its assertion. |
| `FakeCluster` (d8e2c47c) | As strict. It refuses a diverged hello as a node does, and a map without tokens never diverges. |
| `ClockSimulation` | As strict. `pause` takes the same three steps through `pauseNodes`. |
| `HttpHarness` (b2a74283) | As strict. A flag became the version, with the same default. |
| `CreditTest` | Accepted. The new cases stop executing steps only once their assertion holds. |
| `IdleReleaseTest` | The only new test with threads. Futures order them, but one wait had no timeout. It now has. |
| `TaskTest.parallelResultsOfAnEarlierSdk*` | It required that any commit above the quota continues, which LIMIT-4 forbids. Its commit now has the size of a split round. |

No code of the engine changed. `ClaimedOutcome.codec_version` is set only from version 3. `ClusterMap.growth_tokens` can enter the controller's log
at any version, but `MapDeltas` copies the whole header of a map, so earlier releases retain the field.
