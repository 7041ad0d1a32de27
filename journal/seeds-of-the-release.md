# The simulator's seeds for 0.4.0

## Problem

The release needs 100,000 seeds that no commit has been tested on. The default rotation omits many of the 117 scenarios,
and most of those had run only a few dozen seeds. No seed below lost an event or gave a wrong answer,
but the one of `lost-controllers` shows a way in which an event might be lost.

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

## The final batch

Two processes ran on c75ee6e3 for 1,950 s, on 12 to 32 shared cores, and were then stopped. **They completed 62,946 seeds, so the target of 100,000 is missed.**
With free cores, the default rotation reached 70 seeds a second.

```sh
bin/mailrun -J-XX:+UseParallelGC -J-Xmx20g simulate --seed 43000000 --count 100000 --threads 22 --max-failures 1000
bin/mailrun -J-XX:+UseParallelGC -J-Xmx10g simulate --all-scenarios --seed 44000000 --count 100000 --threads 7 --max-failures 1000
```

| Rotation | Passed | Failed |
|---|---|---|
| Default | 54,733 | 7 |
| `--all-scenarios` | 8,200 | 6 |

Six of the 13 failures came from an outdated check, which is fixed. The other seven are [open](#open-failures).

## Fixed

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| `resize-with-region-loss` 7117, 7135, 41002412; `region-loss` 41000958 | A p99 of 0.6 to 1.2 s after a transfer | A new learner reported itself suspect just after `TimeoutNow`. The leader appended the entry of its recovery, and then refused its vote to the target. With a region down, that vote was needed | During a transfer, the leader drops a reply that would start a recovery |
| `fork-across-moves` 42000457 | The fork waited forever for a running node | That node kept polling for an obsolete copy. Each decision named another group, of which it was a current learner, and it then dropped polls until its next tick. The peers' ticks were in phase, so it dropped them all | It applies the decision at once, and answers if nothing needs a reset |
| `zone-overload` 7130, 7131, 41001925 | "The flood overloaded no node" | The scenario took the flooded slots from the initial partition count. After two splits the flood went to two nodes | It floods the first partition of the settled cluster |
| `fork` 41001590 | A reader of the change feed timed out | Two partitions rightly refused to serve for a lost delivery, but the scenario asked only a third | It asks every partition, and checks the refusal as before |
| `duplicates` 43014773, 43024279; `dead-letters` 43037286; `deploy` 43040793; `keys` 44004593; `sustained-race` 44004903 | Too many log bytes on an idle node | Followers now keep the log for an absent voter too, up to the size of their replicas. `IdleCheck` allowed only leaders a fixed size | It has the documented limit, and the six seeds pass |
| Every `--trace` | Log lines lacked the simulated time and machine | The CLI loaded all subcommands for a tool, and one initialized the logger | It loads only the named tool |

I traced the cause of the first row in 7117 and 7135. The other two seeds pass with that change alone.

Wrong guesses: I blamed the first row on clients that still tried a dead node, and the third on the retry budget. Continuing the flood for up to 30 s repaired 7130, but not 7131.
For the first row, a voter that refuses an outdated candidate could also campaign at once. That was not built, because it changes every election.

## Open failures

All but the first and the last have a test in `ScenarioTest` that is marked `@ExpectedToFail`. A change of the product can shift a seed's schedule so that it passes; find another seed before you remove the test.

| Seeds | Symptom | Cause | Rate |
|---|---|---|---|
| `lost-controllers` 43045351 | A partition has no replica | Two `recover` commands overlapped on one node. The first recreated the lost partition. A second later the other replaced it, which destroyed its replica, and ended with "repeat the command" without creating one. The scenario had stopped repeating. It sent nothing in that second, but an acknowledged send would probably have been lost. That loss is not verified. Fixed after the batch: a node executes one recovery of given slots at a time. This seed and 442 others of the seven scenarios with recoveries then passed | 1 in the final batch |
| `no-worker-path` 42006712 | A timeout is 5,738 ms late, and P7 allows 5 s | The leader's round of worker gossip ran 1 ms after that of its only source. With jitter, every other round had no sighting, which lowered the count of missed rounds again. The verdict came 4 s late. Letting a sighting count for two rounds should fix it, but the code was frozen | 1 of about 65, and none in the final batch |
| `zone-saturation` 7114, 44005385 | A command waits 5,051 and 5,117 ms, and the limit is 5 s | In the first seed, all three saturated nodes become `slow` in turn | 1 of 240, and 1 of about 70 in the final batch |
| `mixed-speeds` 7108, 41000235, 44004902 | 33, 25 and 26 leader changes, and the limit is 24 | In the second seed, a node near the latency limit became `slow` three times, and got leaderships back in between | 1 of 22, and 1 of about 70 in the final batch |
| `reconfiguration` 43002355, `suspended-survivor` 43009856 | A relative timeout is postponed by 2 ms without a lag | It opened while a suspension made a lag possible. In the second seed, `CatchUpCounter` summed 17 ms of jitter, more than the deadline includes | 2 in the final batch |
| `backed-up-erasure` 44000228 | A backup copies 1,024 slots in full | An erasure deleted rows of the change journal while backups were failing. The backup detects that gap, and only costs more | 1 of about 70 |
| `sustained-race` 44006611 | One of 5,000 timeouts reaches its handler 5,314 ms after the faults, and P7 allows 5 s | Not traced | 1 of about 70 |

The failure of `zone-saturation` is no regression of the [changes to catch-up](zone-return.md#the-return-on-48-busy-machines). Of the seeds 7100 to 7339, one fails with them (7114), and one
with the classes of e8f5f94b (7265, 5,250 ms).
