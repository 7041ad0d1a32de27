# Review of the tests that changed with the speed work

An independent reviewer, a model, read every change to an existing test, scenario, seed and entry of unreached-methods.txt after c153bd4e.
It ran the earlier forms of `WorkBudgetTest`, `CommandLimitTest` and the flood, and the region seeds with lingering nodes, at 19c3ac30.
Other verdicts come from reading. No change hides a lost event or a wrong answer. docs/guarantees.md is unchanged.

## Changes that accept a worse behaviour

The product fails the earlier form of each, so none could be restored.

| Test | Change | What it accepts |
|---|---|---|
| `WorkBudgetTest.backlogConverges...` | A new model, which allows a queue of three times the base latency plus 24 ms | A backlog may now double the latency of live commands, where the tolerance was 4 ms. With a base of 200 ms, the earlier test ends at 154,000 tokens a second against a limit of 60,000, which is 208 ms of queueing. This concerns storms across regions and on slow disks. [storms.md](storms.md) has no such measurement |
| `WorkBudgetTest.overloadLeavesAShareOfTheLiveRate` | The overload is a full loop, and no longer a tenfold latency | A lasting rise of the log's latency soon becomes the baseline. After 10 s the earlier test has 2.5 million tokens a second, and expected 10,000. Its latency ignores the rate, so this is no queue, but no test has a log that live traffic overloads |
| `WorkBudgetTest.rateRecovers...` | Samples at 0.7 s instead of 1 s | The same: at 1 s the rate has left its minimum (4,012) |
| `RegionScenarios` | Every node measures an idle machine | The limits are those of before, but held at any utilization then. The p99 in the outage of `region-loss` 581 is 149 ms when idle, and 161 ms from a utilization of 0.25. That of `resize-with-region-loss` 139 is 141 ms when idle, and 173 ms at 1, above the limit of 170. These scenarios never check a failover or P7 with a linger |
| `LingerPolicyTest` | Rewritten | The earlier test required no linger at 900 commands a second. The new one requires 4 ms at 500 commands and 7% utilization, and 32 ms at 60%. Its two tests of alignment are as strict, at another rate |
| `CommandLimitTest.standingQueueShrinksWithoutRefusals` | 3 s instead of 2 s | After 2 s the queue still has all its 3,000 commands. It is the price of `burstThatASlowNodeWorksOffCausesNoRefusal`; see [cold-nodes.md](cold-nodes.md) |
| `ResetVersionTest`, two tests | They expect `VersionUnknown`, and resume | A reset to before a wait, or past a removed step, completed and now parks. The four former expected failures are stricter, since they no longer accept either outcome |
| `VersionChoiceScenario.resetBeforeUnreachedChange` | Half of the seeds accept parking. The others first wait 20 s and complete 100 runs | The run parks although its build has declared the change. `VERSIONS` names only builds without a declaration as a cause of parking |
| `EarlierFailureResetTest.childThatFailed...` | Expects a refusal, so its last assertion no longer concerns a close policy | No child that failed before 0.5.0 can be reset, even with force, and even if it had no close policy |
| `PayloadLifetimeTest`, `StoreCostTest` | One more continue-as-new | The payloads of an inherited read stay for a further generation, which a reset needs |

## Narrower documents

- guide/repair.md gives version 0 only to a call directly before the failed step, and reference/reset.md has a new refusal. Both follow from the rows above.
- reference/value-mapping.md now says that a sent enum constant or time in an untyped field becomes a string. The behaviour is old, but the sentence is an exception
  to "a handler gets the value that was sent", and no fix.
- operations/monitoring.md has "a second or more" for the start of an overload.

## Pinned seeds

| Expected failure | At 19c3ac30 |
|---|---|
| `zone-saturation` 7114 | Passes, which fails `ScenarioTest`. No change addressed its cause, and its rate was 1 in 240 seeds, so it needs another seed and is not fixed |
| `mixed-speeds` 7108 | Fails as expected, with 35 leader changes. It passed at earlier commits of this range |
| `backed-up-erasure` 44000228, `limit-regions` 5006 | Fail as expected |

## Repaired

| Test | Weakness | Now |
|---|---|---|
| `WorkBudgetTest.minimumRateHolds...` | It ignored the first 5 s | `minimumRateHoldsFromTheFirstTurn` has the earlier workload and limits |
| `WorkBudgetTest.backlogConverges...` | The rate had 2 s to return after the backlog | 1 s again |
| `DiskVerificationTest.settingsLengthen...` | A wait of 100 ms left no command in flight at the power loss | The power loss has its earlier time. The node is down for 5 ms, in which the answers that it had already sent arrive |
| `DiskVerificationTest.confirmationOfRemounts...` | A wait of 1.2 s replaced a random survival of unsynced sectors, which no promise covers | Both cases, each deterministic: the earlier timing with all sectors, and the wait with none |
| unreached-methods.txt | It called `setLoopMeter` a method of tests, but every real node calls it | The true reason. No seed holds back tasks or paces a backlog by the loop |

## As strict as before

| Test | Reason |
|---|---|
| `ZoneScenarios.FLOOD_SEND_COUNT`, 96 instead of 64 | 64 equalled the limit plus its reserve, so the overload depended on timing. With 64, seed 2 fails only for lack of a refusal, as does 7131 on idle nodes. The load is heavier, and the limits are the same |
| `ReconfigurationTest` | The row is a growth from five voters to seven, and the replication factor is 3 or 5. It still asserts one exact step |
| `SubscriptionTest` | Version 5 no longer reaches the state by expiry, so the test builds it. The assertions are the same, and `KeyRetentionTest` covers the new rule |
| `SendSequencerTest` | The model leader sets the new mark, as the engine does. A leader of 0.4.0 does not |
| `AdmissionControlTest`, `ClientSessionTest`, `DispatcherTest`, `TurnSchedulerTest`, `FieldRulesTest`, `LargeRowScanTest`, `ConfinementTest`, and the fixtures of clocks and members | They follow changed signatures and fields |
| `HandlerExecutionTest`, `EarlierKeyResetTest`, `TestBroker` | A fixture changed for a new test. The assertions of the others are the same |
| `ForwarderTest`, `RestoredRandomValueTest`, `BackupRepositoryTest`, value-cases.json, test_recorded_values.py | More cases, or exact results |
| `CommandCostTest`, `KeyRetentionTest`, `ResetTest`, `RegionPlacementTest`, `StormTest`, `LimitProgressTest` | An expected failure became a plain test, with the same workload and limits |
| The other entries of unreached-methods.txt | They return a constant, need version 4, or serve only HTTP |
