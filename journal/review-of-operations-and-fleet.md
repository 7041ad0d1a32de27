# Review of operations, regions and the changed tests

A model that wrote none of the changes read the commits from 99a4db26 to 3b6aa6b6. It looked for lost data and wrong answers, and for tests that
became less strict. Its experiments are not in the tree.

## Wrong answers

Both were reproduced, and 6147d15f fixes both.

| Finding | Reproduction |
|---|---|
| A reset to a position before `claimKey` never asked the key for redirected events. | A claims a key and fails. B claims it, gets the payment and completes. The default reset of A is refused, but one at position 0 passed without force. A then waited for a payment whose retry was a duplicate of B's. |
| A `resume` reopened a name that `closeEventAt` had closed after the failed step, without the delay for attempts in doubt. | A retry got `event_closed`, the run was resumed, and the delayed first attempt was accepted. |

## Checks that are weaker

| Check | What it misses | What restores it |
|---|---|---|
| `limit-queue` | It waits for the placement, after about a third of its seeds failed during splits. It passes 24 of 24 seeds. With a node added before the queue, 13 of 13 failed; the seven that were read had used 74 to 81% of the rate. | That variant, with the limit of 90%. It needs the permits' schedule to survive a transfer and a split. |
| `limit-regions`, `limit-slow-link` | They require 80% and 60% of the rate. At 90%, `limit-regions` fails 1 of 24 seeds, with 87%. | A limit of 90% for regions, and a fix for that seed. |
| `ZONE_RETURN` with `--regions` | It allows every send 250 ms, for the path of a forwarded HTTP send. The target for regions is 150 ms. Without that option it is unchanged. | 150 ms for the SDK's sends. |
| `OrderRepair` | It accepts the refusals "in use" and "earlier attempt may still arrive", and a demand for force that names the rival, without checking their cause. Nothing requires force after a redirection. | Record whether a rival is open, whether it got an event, and the deadline of the last refused send. Check each answer against those. |
| `resets` | It passes 32 of 32 seeds when clients send a `doubt_ms` of 0. The client, the leader and the engine each have a unit test. | Hold back the first attempt of a send until after the reset. |
| The four earlier pinned seeds of `SimulationTest` | New random draws change every schedule. Seed 12,003,796 of `format-sweep` passes with its fix reverted, and may have done so before 99a4db26. The other three were not tried. | Find a failing seed for each with its fix reverted, or script the fault. |
| The default rotation | `prefixes` has joined it, so the 450 seeds of `SimulationTest` have other scenarios. | Filter it, like the other scenarios that have seeds of their own. |
| `ReplyScenario` | The reply has the request's header in place of its payload. | Put both into the reply. |
| `WorkerFaults` | The cut of a zone excuses every repeated step for its 20 s and the recovery. | Excuse only runs that the zone led. |

All but the rows of limits and of `resets` were restored afterwards:

| Check | Now | Evidence that it can fail |
|---|---|---|
| `ZONE_RETURN` with `--regions` | 150 ms. Only the SDK's sends were ever measured. | A trace with 151 ms fails. |
| `WorkerFaults` | The fault log lists the slots that the zone led. | A trace that repeats a step of another slot fails. |
| `OrderRepair` | Each of the three refusals needs its cause. An event that reached the rival requires force. | 64 seeds had 12, 23 and 16 cases of a key in use, a send in doubt and a redirection. Without the key's refusal, 1 of 32 seeds fails, because other reasons often require force too. |
| `ReplyScenario`, the default rotation | As proposed. | |
| Seed 70 of `backed-up-moves` | It passed with trimming by time. `backed-up-slow-disks` replaces it. | 8 of 12 seeds fail with that trimming. |
| Seed 316 of `backed-up-handovers` | It stays, and `backed-up-stale-listing` scripts its fault. | The seed and 12 of 12 of the script fail without the refusal. |
| Seed 4,023,268 of `race`, and 9,100,236 of `damaged-majority-with-faults` | Both passed with their fixes disabled, and are removed. | `WrongClocksTest` and `LostMajorityTest` script the faults, and failed then. |
| Seed 12,003,796 of `format-sweep` | `sweep-after-power-loss` scripts its fault. | None: the bug was a false alarm of the check, and 12 seeds pass with the earlier check. |

Two more were weaker, and are restored:

| Check | What it missed | Now |
|---|---|---|
| `region-loss` | After leaders had moved, only the 10 s of a failover applied. Its other two corrections lose nothing. | 3b6aa6b6 requires a p99 of 330 ms there, which is the limit and one redirect. 16 of 16 seeds passed. |
| The benchmark's `Verifier` | Each finished long run restarted the shared timeout, which hid a stall of all handlers. | 3c810f28 counts from the start of the check. |

These are as strict as before, or are new and can fail:

| Check | Why |
|---|---|
| `mixed-speeds` | Its limits were chosen after 12 seeds, but the earlier code fails half of those. A command without an answer counts with its timeout. |
| `resize-with-faults` | It waits for restarted nodes, within the usual timeout, and then makes the same check. |
| `StepReplayTest`, `TestEnvironmentTest`, `LingerPolicyTest`, `CodecVersionTest` | They follow an intended change. The first still checks the exact millisecond. |
| `RetentionTest`, `ArchiveTest`, `DigestStore`, `ArchiveRefillTest`, `ApiClientTest`, `LimitLedgerTest` | The same. The store must still become empty. |
| `unreached-methods.txt` | It gained two constants, and `ResetPlan.findLostOutcome`, which has a test. |
| `KeyChecker`, `key-expiry`, `switchQuorum`, `RecordLogStoreTest`, `IdleCheck` | They are stricter. |

## Read without a finding

| Code | Experiment |
|---|---|
| The record log's streams, cleaning, eviction and scrub | 60,000 crashes and power losses, with scrubs and streams drawn at random. The crash test in the tree has no scrub. |
| The archive's scrub and file writer; the scrub of the write-ahead log | 400 seeds of the archive's crash test; 60 of `erasure` |
| `RocksStateStore.getIfCached` without `keyMayExist` | None of 200,000 stored items was reported absent, with a cold cache of 1 MiB and 20 open files. |
| The cut, partial manifests, holds and resumed restores | 100 seeds of `backed-up-handovers`. Its seed 316 showed an attempt from a stale listing, which this reading missed and afcb3c28 fixes. |
| The joint resize, and the window of a snapshot | 30 seeds of `region-loss`, which has no resize |
| Resets in loops and scopes, with keys, followed by erasure | 147 runs with three resets each kept their results, idempotency keys and duplicates. Three more were reset to after the failed step, and failed again. |
| New fields beside 0.3.0 | Three nodes through an upgrade, a rollback of one node, and a worker of 0.3.0. New filters and commands were refused, and none was ignored. The feed and an erasure worked afterwards. |
| The feed's closing of time, prefixes, the early reads of archiving, and permits | None |

A leader of 0.3.0 refuses a new query with "The query has no known kind", which does not tell the operator to finish the upgrade.
"Scrub" names both the verification of the archive (`ScrubService`, `ArchiveScrubber`) and the removal of erased bytes (`DiskScrubber`, `ArchiveScrub`).

The console, the reloading of credentials, placement, the codec and the interceptors were not read.
