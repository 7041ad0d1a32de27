# Upgrades and last fault tests of 0.4.0

Before the release, the rolling upgrade from 0.3.0 had not passed, and several reproductions of known bugs had not been repeated since
their fixes. Rate permits had also changed since the carrier case was measured. A model acting as an independent tester ran them, and changed no product code.
There was no wrong answer. One run of the carrier case missed its time by 0.2 s.

The build was 66f4ac694 with both AOT caches, unless a row names another. The tests ran one at a time, on nine cores of a 32-core machine.
Other builds used those cores too, and the machine's load average was 44 to 98. Every attempt is listed.

## Upgrades

Both modes of [`scripts/test-upgrade`](../docs/internals/testing.md#upgrade-test) had their default load.

| Mode | Exit code | Result |
|---|---|---|
| `rolling` from 0.3.0 | 0 | Five restarts, one of them a rollback. No violation in 103,123 runs, with 24,200 checks of `SEND_ORDER`. The benchmarks found no wrong answer and left no run unchecked |
| `full-stop` from 0.2.0 | 0 | All 512 waiting runs with an acknowledged send completed. The benchmark found no wrong answer in 13,528 runs, and left none unchecked |
| `rolling` from 0.3.0 to dbeb6f912 | 0 | No violation in 103,131 runs, and the benchmarks' result was the same |
| `full-stop` from 0.2.0 to dbeb6f912 | 0 | All 446 waiting runs completed. No wrong answer in 13,663 runs, and none unchecked |

The cluster was overloaded in both rolling upgrades. The recorder's sends took 1.4 and 0.3 s at the median, and 47 and 10 s at p99.
That mode enforces no time limits, so it shows right answers and says nothing about the latency of an upgrade.

Two earlier rolling upgrades, of an earlier build on three shared cores, had failed:

| Attempt | Exit code | Cause |
|---|---|---|
| First | 1 | Overload left 11 runs unchecked. The benchmarks found no wrong answer, and the trace was not checked |
| Second, with the C1 compiler only | 1 | Two violations of `SEND_ORDER` in 17,000 checks. By the trace's times, the client of 0.3.0 stopped blocking new sends before the caller had seen an earlier send's failure |

6ee130180 fixes that in this release's client. The test's recorder is of 0.3.0 and keeps the bug, so a pass does not test the fix,
and the test can fail that way again under overload.

## Reproductions of known bugs

Each script runs real processes. Exit code 0 means that the promise held, and 2 that the script could not decide.

| Case | Exit code | Result |
|---|---|---|
| A node reboots while another is down | 0 | All 24 runs were served after 2.4 s, with a limit of 5 s |
| All three nodes lose power, and two return | 0 | 2.6 s. An earlier build, with C1 only and beside an upgrade test on three cores, had missed the limit with 5.9 s |
| One or two nodes are suspended for 20 s while the others restart | 0 | The timeouts were 0.10 and 0.07 s late, with a limit of 5 s |
| Three of five nodes are down | 0 | Timeouts were at most 0.05 s late in the first 30 s. After all clocks had advanced by 4 hours, two were 2.0 and 1.0 s late, with a limit of 5 s |
| The wall clocks step a day forward and back during sends between runs | 0 | All answers were the expected ones |
| A backup is restored after a correction of time by 30 s | 0 | The restored waits ended 0.26 s after the source's, with a limit of 5 s |
| A zone returns while a node is overloaded | 2 | Not tested. The script has 24 nodes, and refuses fewer than 16 cores |

The script of the restore was changed to call `cluster correct-time`, because a restart no longer sets time back. The others were unchanged.

## The carrier

The [target](step-limits.md) is 2,000 bookings in 45 s and 2,200 calls, against a carrier that allows 50 calls a second.
Each run had a new cluster, which had not settled yet, and cold workers:

```sh
bin/mailrun dev --workers 0 --data-dir DIR &
java -cp 'lib/*' journal/reproductions/LimitLoad.java 2000 50 0 90   # once DIR/cluster.json exists
```

| Run | Time | Calls | Most starts in a second (limit 61) |
|---|---|---|---|
| 1 | 44.3 s | 2,047 | 55 |
| 2 | **45.2 s** | 2,050 | 54 |
| 3, added after that miss | 43.7 s | 2,039 | 54 |

The calls alone take 41 s at that rate. In run 2, none began in the first 2 s, 20 in the third, and 48 to 51 in each of the next 40.
The last call came alone, over a second after the others, probably as a retry after its backoff. The figures before the shorter horizon were 43.8 to 44.7 s,
so three runs show no change. The target has less margin than the variation between runs on a busy machine.
