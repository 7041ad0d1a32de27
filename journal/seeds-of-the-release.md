# The simulator's seeds for 0.4.0

## Problem

The release needs 100,000 seeds that no commit has been tested on. The default rotation omits many of the 117 scenarios,
and most of those had run only a few dozen seeds. No seed below lost an event or gave a wrong answer.

All runs shared a 32-core AMD EPYC machine with builds and other tests, at a load average of 30 to 170.

## The search

These runs used a small driver around `Simulation.run` that printed each seed's CPU time. It chose scenarios, and repeated every 37th seed, as `mailrun simulate` does.
It stopped at a time limit, so the last few seeds of a range did not finish.

| Commit | Rotation | First seed | Seeds | Failed | CPU a seed |
|---|---|---|---|---|---|
| a69a4333 | `--all-scenarios` | 41,000,000 | 2,887 | 5 | 1.2 s |
| a69a4333 | Default | 42,000,000 | 481 | 1 | 0.74 s |
| 10bd94cb with both fork changes | The five `fork` scenarios | 1 | 450 each | 0 | 0.65 s |
| The same | Default | 42,001,000 | 6,475 | 1 | 0.43 s, and 0.29 s once compiled |

The times include the JVM's warm-up, which took three minutes on busy cores: the first seeds cost ten times as much as later ones. So one long process is far cheaper than
several short ones. The slowest scenarios are `mixed-speeds` (15 s), `sustained-race` (10 s), `feed-refill` and `refill` (6 s).

## Fixed

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| `resize-with-region-loss` 7117, 7135, 41002412; `region-loss` 41000958 | A p99 of 0.6 to 1.2 s after a transfer | A new learner reported itself suspect just after `TimeoutNow`. The leader appended the entry of its recovery, and then refused its vote to the target. With a region down, that vote was needed | During a transfer, the leader drops a reply that would start a recovery |
| `fork-across-moves` 42000457 | The fork waited forever for a running node | That node kept polling for an obsolete copy. Each decision named another group, of which it was a current learner, and it then dropped polls until its next tick. The peers' ticks were in phase, so it dropped them all | It applies the decision at once, and answers if nothing needs a reset |
| `zone-overload` 7130, 7131, 41001925 | "The flood overloaded no node" | The scenario took the flooded slots from the initial partition count. After two splits the flood went to two nodes | It floods the first partition of the settled cluster |
| `fork` 41001590 | A reader of the change feed timed out | Two partitions rightly refused to serve for a lost delivery, but the scenario asked only a third | It asks every partition, and checks the refusal as before |
| Every `--trace` | Log lines lacked the simulated time and machine | The CLI loaded all subcommands for a tool, and one initialized the logger | It loads only the named tool |

I traced the cause of the first row in 7117 and 7135. The other two seeds pass with that change alone.

Wrong guesses: I blamed the first row on clients that still tried a dead node, and the third on the retry budget. Continuing the flood for up to 30 s repaired 7130, but not 7131.
For the first row, a voter that refuses an outdated candidate could also campaign at once. That was not built, because it changes every election.

## Open failures

Each has a test in `ScenarioTest` that is marked `@ExpectedToFail`. A change of the product can shift a seed's schedule so that it passes; find another seed before you remove the test.

| Seeds | Symptom | Cause | Rate |
|---|---|---|---|
| `no-worker-path` 42006712 | A timeout is 5,738 ms late, and P7 allows 5 s | The leader's round of worker gossip ran 1 ms after that of its only source. With jitter, every other round had no sighting, which lowered the count of missed rounds again. The verdict came 4 s late. Letting a sighting count for two rounds should fix it, but the code was frozen | See the final batch |
| `zone-saturation` 7114 | A command waits 5,051 ms, and the limit is 5 s | All three saturated nodes become `slow` in turn | 1 of 240 |
| `mixed-speeds` 7108, 41000235 | 33 and 25 leader changes, and the limit is 24 | In the second seed, a node near the latency limit became `slow` three times, and got leaderships back in between | 1 of 22 |

The second is no regression of the [changes to catch-up](zone-return.md#the-return-on-48-busy-machines). Of the seeds 7100 to 7339, one fails with them (7114), and one
with the classes of e8f5f94b (7265, 5,250 ms).
