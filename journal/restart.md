# Restart time, and cold nodes under load

## Problem

After a power loss of all nodes, overdue timeouts were decided up to 5.7 s after the nodes' HTTP
ports answered, against P7's 5 s. A node with 5M runs led again after 10.3 s, against 10 s. Nodes
that had just started also missed the limits of a healthy cluster.

## Reproduction and timeline

Nodes with TLS ran on **one** core each, with `-XX:ActiveProcessorCount=2`, which is harsher than the
slowest 2-core VM. `mailrun verify record` gave the load, and all nodes were killed and started 1 s
later. This is one restart of five nodes on 8770083:

| Seconds from launch | What happened |
|---|---|
| 0 to 8.8 | JVM, options, TLS contexts, RocksDB, WAL scan |
| 9.3 | The last HTTP port opens, and the checker's 5 s begin |
| 9.9 to 10.5 | All 21 groups elect, each leader with 280 to 560 entries to apply |
| 13.4 to 17.0 | The leaders finish those entries and serve |

The log to apply was only 1.5 MB a node. Elections, clock agreement and due-index scans were not
the problem; CPU was. In the first 7 s the JIT compilers took half of the core. Later the loop applied
entries in the interpreter, between TLS handshakes and the retries of every client.

## Options

Three nodes of one core at `--scale 0.5`, on a machine that was also building. Each cell lists the
restarts of that variant. Times run from the kill, and include 1.1 s before the launch.

| Variant | Ports open, s | Last overdue timeout decided, s | The same, after the ports |
|---|---|---|---|
| 8770083 | 8.2; 7.9; 8.2; 7.5 | 11.1; 12.7; 9.9; 13.4 | 2.9; 4.8; 1.7; 5.9 |
| Replay first, alone (0b08132) | 10.4; 13.0 | 12.0; 12.6 | 1.6; 0 |
| AOT cache, alone | 5.3; 5.8 | 8.1; 8.2 | 2.8; 2.3 |
| Both (640b7ee), one node under a profiler | 8.5; 12.2 | 8.3; 12.0 | 0; 0 |
| Both, with compiler threads at nice 5 | 7.1; 7.1 | 7.3; 7.8 | 0.2; 0.7 |

A 0 means that a majority was serving before the last node's port opened.

**Replay first.** A node applies its committed entries before it campaigns or opens its client and
HTTP ports. This moves work to before the start of the checker's clock, and by itself it did not
shorten the outage: the middle column is unchanged. It is kept because a node that cannot serve no
longer wins elections or draws clients from peers that can. The last leader of a group then
campaigns at once, which saves the election timeout. Before, the first nodes to start took all
leaderships, and handed them back to cold nodes under load.

**AOT cache.** This is the change that shortened the outage, by about a third. JDK 25 stores loaded
classes and method profiles, so hot methods go to the optimizing compiler without a profiling phase.
The cache is valid only for one JDK and one set of jars, so it is trained where it is used. That adds
about 30 s to `make build`, and an unpacked archive needs `lib/create-aot-cache`. The training load is
the benchmark's, not the fault runner's, so that the profiles fit the main workload.

It also shortens the cold start under full load. These are three alternating runs of 167863f on an
idle machine, three nodes of two cores, at 40,000 sends/s straight after the runs were started:

| | Without the cache | With it |
|---|---|---|
| Acknowledged in the first second | 20,780; 21,234; 24,501 | 38,612; 34,697; 29,020 |
| Worst ack p99 of a second, ms | 811; 1,024; 803 | 221; 346; 465 |
| First second with a p99 under 100 ms that lasted | 6; 6; 5 | 5; 6; 5 |
| Server CPU a send from 15 s on, µs | 79; 78; 71 | 73; 75; 85 |
| Ack p99 from 15 s on, ms | 32; 35; 25 | 27; 28; 112 |

The cold phase is shallower but no shorter, because the optimizing compiler has the same work to do.
The 112 ms of one run was not explained.

**No Bouncy Castle at start-up** (5ad1d0c). With the cache, 41% of the main thread's start-up was
Netty's PEM reader, which loads that provider. Its jar is signed, so it is verified at each start and
cannot be cached. The key is now read with `KeyFactory`. The gain was not timed alone.

## Not built

- **RocksDB's own log**, synced twice a second, would cut the replay to under a second of traffic. It
  would add about 1.5 KB of writes a send to the disk whose bursts set the ack p99. The timeline also
  showed a slow JVM, not a long log.
- **More frequent flushes** have the same limit, and make more small files.
- **A synthetic warm-up before the ports open** spends the same compiler time, inside the outage.

## Result

On six 2-core VMs with TLS, the code of 640b7ee passed three power losses of all nodes, one with a
storm in the outage. After five of six nodes answered, timeouts were decided within 0.82 s and reached
handlers within 1.35 s; 8770083 had taken up to 9 s on the same machines. The longest delay, with the
3 s outage, fell from 23 to 9.8 s. Four VMs replayed their logs in 0.4 to 0.8 s, and the two slowest
in 3.9 s.

Three nodes of one core on an idle machine, without TLS, gave these figures on 7b7a060
(`verify faults --faults kill-all --scale 0.5`, two runs). Both passed every limit, including the
cold start. A third run, and all three of 8770083, exceeded the 100 s that I had allowed for a run
that takes 97 s, so this is no comparison.

| | Run 1 | Run 2 |
|---|---|---|
| From the kill to the last open port, s | 2.6 | 2.6 |
| From there to the last overdue decision, s | 0.65 | 0.41 |
| Decision p99 outside the fault, ms | 8 | 9 |

**A node with 5M runs**, under 10,000 sends/s, was ready after 5.2 and 5.7 s but led only after 10.3 and
12.3 s. It waited for three stable seconds, and then executed a group's log for two more before it
asked for that group. The two waits now overlap (a3a0ed1). On 9d445a8, which has other changes too,
it led after 6.5 to 8.0 s. That load was lighter than the target, under which the target was missed until
[checkpoint-history.md](checkpoint-history.md).

## What went wrong

- I expected the length of the log to be the cause, and had designed around RocksDB's log before I
  had a timeline.
- The first training wrote no cache. A recording JVM creates its output file at start-up, so the three
  nodes replaced each other's. The name now contains the process ID.
- The two training loads sometimes started in one millisecond, and shared their run IDs.

## A power loss of twelve nodes

All twelve VMs were killed at 40,000 sends/s, and started with an empty page cache. The generator had 100,000
sends waiting by then. One run each; times count from the launch.

| Build | Runs | Replay, s | Ready, s | Ack p99 under 300 ms; under 100 ms, s |
|---|---|---|---|---|
| 86be5bf, compiler at nice 10 | 5M | 1.2 to 5.9 | 5.1 to 9.6 | 27; 34 |
| ef42cd6, compiler at nice 0 | 5M | | 4.3 to 8.5 | 20; 29 |
| ef42cd6, compiler at nice 10 | 5M | 0.8 to 3.7 | 4.6 to 7.9 | 16; 33 |
| 906211b | 20M | | 6.2 to 10.0 | 42; 49 |
| 52dd363, with unsynced writes dropped; 36,320 refusals | 20M | | 5.4 to 7.7 | 17; 19 |

In the first row, five slow starters led nothing, and warmed up for 10 s beside overloaded peers. ef42cd6
flushes every second instead of every four, lets other replicas wait longer for the last leader, and ignores the
warm-up among cold peers. Those three were measured only together.

The optimizing compiler needs 22 s of CPU for 1,555 methods, none over 0.7 s, and recompiles few. Two nodes each
ran with other flags: `MaxInlineLevel=6`, no inlining of generated protobuf methods, no uncommon traps, and that
with `InlineSmallCode=1000`. They needed 19 to 36 s, which is within the differences between the VMs.
