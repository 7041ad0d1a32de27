# Tests of the cluster faults of 0.1.0

A test proves a fix only if it fails without it. This table has each fault that was reported on 7311692.

- **Test:** the suite's test was copied to 7311692 and failed there. Engine tests got the newer `.proto`
  files to compile, and the tests of D5 to D7 were adapted to the older harness.
- **Processes:** the fault was repeated on real processes, because the test needs code that 7311692 lacks.
- **Revert:** the first failing seed with the fix switched off, counted within the scenario, or in the
  rotation if marked R. Seeds differ between commits. The simulator has no HTTP, DNS, RocksDB or heap limit.

| | Fault | Suite test | On 7311692 | Revert |
|---|---|---|---|---|
| A1 | Copies take over a cluster | `ConnectionMessengerTest.fencesACopy…` | Processes | `copied-nodes` R 132 |
| A2 | Two recoveries, two controllers | `LostMajorityTest.twoRequests…` | Processes | `lost-controllers` R 87 |
| A3 | Restored files are trusted | `DataDirectoryTest.filesRestored…` | Processes | `restored-files` R 36 |
| A4 | The log is trusted after a failed fsync | `WriteAheadLogTest.batchWhoseSyncFailed…` | Test, with the failed sync of the newer `MemoryDisk`: the log is corrupt | `failed-syncs` R 135 |
| B1 | A minority of clocks moves time | `WrongClocksTest` | Test: all 12 cases of 9 and 25 nodes that step or start first | `wrong-clocks` 1 |
| B2 | Log time stays ahead | `RewindTest` | Test: the new timeout stays open | `corrected-clocks` 1 |
| B3 | Timeouts are late after a sleep | `SuspensionTest`, `SystemMonotonicClockTest` | Processes, with an [emulated sleep](clock-lag.md) | `mixed` R 244 |
| B4 | A restore cancels paid orders | `RestoreTest.finishWaits…`, `BackupRestoreTest` | Test, without the hold: the wait misses the payment | `restore` 1 |
| B5 | `currentTime()` is the worker's | `StepReplayTest.currentTime…`, `SimulationTest` | Test: the simulator's check, R 94 | `reconfiguration` R 173 |
| C1 | Pages of `closeMailbox` count as read | `DeadLetterTest.terminationBetween…` | Test | `dead-letters` 2 |
| C2 | A failed batch counts as read | `DeadLetterTest.failureMakes…` | Test | `dead-letters` 1 |
| C3 | A dead letter reaches two runs | `ResendTest.deadLetterGoesToOneRun…` | Processes | `dead-letters` 1 |
| C4 | Latin-1 bodies share a reference ID | `AmbiguousRequestTest.aPointerNeeds…` | Test | HTTP |
| C5 | A misspelt parameter is ignored | `AmbiguousRequestTest.anUnknownQuery…` | Test | HTTP |
| C6 | Each node has its own retention | `retention` seeds, whose nodes differ | Processes: 20 of 60 repeated starts began a new run; now none | `retention` 1 |
| C7 | Re-sends share a reference ID | `ResendTest.deadLettersWithOne…` | Processes | `dead-letters` 1 |
| C8 | Children get new keys after a restore | `RelatedRunsTest.childAndFollowUp…` | Test | `restore` 1 |
| C9 | A conflicting start is not reported | `StartConflictTest` | Test | `dead-letters` 1 |
| C10 | A listing repeats a run; the gauge counts runs | `ListingsTest.pagesHaveNoGaps…`; `DeadLetterTest` | Test; processes | `dead-letters` 2; HTTP |
| C11 | A webhook takes every event type | `WebhookRoutesTest.eventTypes…` | Test, but only by refusing the new setting | HTTP |
| D1 | An earlier child's result | `EventAccountingTest.childrenWithOneRunId…` | Test | `child-reuse` 1 |
| D2 | Outcomes fill the quota | `RelatedRunsTest.outcomesOfAnEarlier…` | Test | `child-reuse` 2 |
| D3 | A sender suppresses an outcome | `RelatedRunsTest.senderCannotUse…` | Test | `child-reuse` 1 |
| D4 | A follow-up never starts | `RelatedRunsTest.followUpStarts…` | Test | `dead-letters` 7 |
| D5 | A denied delivery is dropped | `OutboxServiceTest.deniedDelivery…` | Test | `child-reuse` 2 |
| D6 | A parked run is never retried | `DispatcherTest.parkedRunIsRetried…` | Test; it passes there without the revocation | `parked-retry` R 1,679 |
| D7 | A timeout is forgotten in a storm | `StormTest.refusedTimeouts…` | Test | `blocked-log`, 4 of 33 |
| D8 | A prefetch parses a later run's items | `ItemPrefetchTest.prefetchToleratesTheItemsOf…` | Test | `id-reuse` R 45 |
| E1 | Tasks exhaust a node's or worker's heap | `ResourceLimitsTest.inputsAnd…`, `.stepResults…` | Test; processes | Heap |
| E2 | `disk_full` never ends | `NearlyFullDiskTest` | Test | RocksDB |
| E3 | Unused workflow names count | `ReplacedProcessesTest.workerWith600…` | Test: the node of 256 MB stops | Not run |
| E4 | Long polls refuse sends | `LongPollTest.pollsOnEvery…` | Test: 429 | HTTP |
| E5 | A capped backlog; refused `awaitResult` | `IndexGaugesTest`, `ResourceLimitsTest.manyCallers…` | Tests: 100,000 for 300,000; `OVERLOADED` | Not run |
| E6 | History reads exhaust the heap | `ResourceLimitsTest.historyThat…` | Test | Heap |
| E7 | Polls outlive their callers | `LongPollTest.abandonedPolls…` | Test: 429 | HTTP |
| E8 | Connections exhaust descriptors | `ResourceLimitsTest.idleConnections…` | Test | HTTP |
| E9 | Polls delay a failover | `LongPollTest.sendAfterLeaderDeath…` | Test: `UNAVAILABLE` after 15 s | Not run |
| F1 | Cached addresses | `HostResolverTest` | Processes | DNS |
| F2 | Kubernetes and misspelt variables | `ServerSettingsTest` | Test | Command line |
| F3 | A client never follows a restore | `ReplacedProcessesTest.clientAndWorker…` | Test: `UNAVAILABLE`, "another cluster" | Not run |
| F4 | Worker IDs; directory mode | `ReplacedProcessesTest.workersWithTheSame…`; `DataDirectoryTest.newDirectory…` | Tests: equal IDs; a mode other than 700 | Not run |
| Console 1, 2 | A lost majority or a dead node looks healthy | `ConsoleTest.clusterWithoutCredentials…` | Test, split by failure: "degraded, 3 / 3" without a majority; a frozen node's state has no age | HTTP |
| Console 3 | A repeated send adds an event | `ConsoleTest.sendingAgain…` | Test: no error is shown, and typing the send again stores event 2 | HTTP |

## What the audit changed

- **D5** had no test outside the simulator.
- **D6.** The revert gives parked runs their reserve of a quarter of the peak credits again. I first gave
  the worker one seed address, as in the report, and 100 seeds passed. Credits also follow demand, so
  the scenario now moves the demand to another node. 3 of its first 100 seeds fail.
- **D8** needs a purge and a new start within one read, so `id-reuse` has a retention of 20 to 200 ms
  and reads of up to 400 ms. The reverse order, in which a later run gets the earlier one's prefetched
  payload, passed 300 seeds with its guard removed. It now has a test that fails without the guard.
- **Unreached methods.** `busy-canary` reaches `WorkflowQueue.deferRun`, and `corrected-clocks` now has
  runs that are runnable at the rewind. 5,000 seeds did not reach `Leader.nominateSuccessor`: a leader
  transfers its leadership before it is removed or shuts down. It was deleted, and [restored](test-review.md).
- **The idle check** summed file sizes, with an allowance for each way in which they exceed the log. It
  now limits the log positions of sealed segments, and spare files apart from them. A limit of one
  segment beyond the spare ones failed 2 of 132 seeds: a file that is being filled comes on top.
