# Review of the tests and guarantees of the release

This review covers the tests, scenarios and checkers that lost or changed lines from 6a1e79cb8 to the release of 0.4.0,
the rewritten guarantees, and two late fixes. The verdicts come from reading the diffs, unless a row names a run.

## A regression in the handover of a node without workers

2cf4029bc keeps a node from counting as `no_workers` for 10 s while any connection is in its handshake. A proxy accepts connections
even if it then holds their bytes, so the workers of a broken path look like that too. Each row is one run of
`verify faults --faults=no-client-path --fault-interval=15s --scale=0.01 --rate=hot=0 --rate=storm=0 --server-option=--warm-up=0s` on three shared cores.

| `WorkerDiscovery` | `no_workers` after | Violations of P7 | Other violations |
|---|---|---|---|
| Before 2cf4029bc | 2.6 s | 0 of 432 | Decision p99 of 157 ms outside the fault |
| 2cf4029bc | Never, in a fault of 10 s | 2 of 420: a handler ran after 10.2 s | A send took 2.1 s before the fault |
| A handshake counts only until the node's first worker of the workflow | 2.7 s | 0 of 438 | Decision p99 of 130 ms outside the fault |

The third design is 5742ec922. It keeps the gain for a new workflow, and loses it for cold workers that replace all earlier ones. A node that has
never had a worker can still wait 10 s on a broken path, and that bound begins again after any round without a pending handshake.

## Sends behind a failed one

I found no wrong answer, leak or deadlock in 6ee130180. Its test covered only `SubmissionQueue`, so `MailrunClientTest` now delays the callback
executor. Without `recordOpenSend`, that test sees the later send accepted. These limits remain:

- A caller that needs over 100 ms to react to a delivered failure can still be overtaken. The guarantees now list that assumption.
- While a callback executor is blocked or discards its tasks, a failed run refuses every send but the failed one.
- The I/O thread reads the time of a failure before it tells the queue. A pause of over 100 ms between the two could let a send pass. I did not reproduce that.

## Tests that were weaker

| Test | What it missed | Now |
|---|---|---|
| `RecoveryRuleTest` | The added writes truncated the log for all six kinds of damage, although only the restored store needs that | The other five have their former workload again. For the restored store, a second test checks that the kept log loses no acknowledged command |
| `ConnectorTest`, transactions | It adds `queued` and `duplicate`, so no test told them apart. Its check of the mailbox is unchanged | `ForwarderTest` checks both counts on virtual time |
| `OperatorInterfaceTest`, bulk reset | Expecting the refusal of a discarded claim is right, but no reset to position 0 succeeded any more | A forced one does, and its history shows the discarded claim |
| `SlowNodeStormTest` | Its limit is stricter than that of the `-Xint` test: the maximum, not p99, and it has a passing control. But it models the JVM with an assumed 600 µs, so a better warm-up cannot make it pass | Not restored: the former test was timed |
| `InvalidInputTest` | With a request timeout of 60 s, it accepts an answer that takes over 5 s | Not restored: the former limit was timed |
| The default rotation | `prefixes` keeps only its 4 own seeds, and its removal gave the 450 seeds other scenarios | Not restored: the previous review asked for it |

## Tests that are as strict

| Test | Why |
|---|---|
| Seeds 4,023,268 and 9,100,236 | By [the previous review](review-of-operations-and-fleet.md), both passed with their fixes disabled, and scripted tests failed. I did not repeat that |
| Seeds 70 and 12,003,796 | Scripts replace them. That of the sweep cannot detect its former bug, and nor could the seed |
| `SimulationTest` | It has every former scenario, seed count and assertion |
| `LimitLedgerTest`, `StartScheduleTest` | Exact values for a horizon of 150 ms. The former worst case is now set explicitly. Idle time allows 2 permits, not 3 |
| `limit-queue`, `limit-regions`, `limit-slow-link` | The same or higher limits, with more changes of leaders |
| `zone-overload` | The same rates and limits. It still fails unless a node is overloaded |
| `fork` | It checks a refusal on any partition, and still reads the run afterwards |
| `DigestStore` | Stricter: an expiry now changes the digest. The digests of versions 1 to 3 are unchanged |
| `OrderChecker`, `ReplyScenario`, `WorkerFaults`, `ZONE_RETURN`, `scripts/test-upgrade`, `@ExpectedToFail` | Stricter |
| `Poller`, `RunDriver` | Time bounds them in place of counts. A run that is not read back still violates `PROGRESS` |
| `ManualTest`, `DocumentationLinksTest`, `CompatibilityTest` and the others | New paths, signatures and cases |

## The manual

Compared row by row with c1346845, [the guarantees](../docs/guarantees.md) have no weaker or stronger promise, and have lost no assumption. Every test class
that the manual names exists.

I compared samples of the internals with the code: task tokens, the reconnect period, the fence of resets, the logged bounds of limits, job threads, lingers,
the pacing of a catch-up and the replication settings. They match. The table of modules was not in the order of their dependencies, as it claimed, and now is.

## Repeated code

Most repetitions in the new code are declarations of command-line options. Three short ones are left: one in `KafkaCommand` and `WorkerCommand`,
one in `JsonFieldReader` and `Json`, and one in `DeferralBudget` and `WorkBudget`.
