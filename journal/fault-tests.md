# Fault tests on real processes

The workload, checker and fault runner in `verification/` were written by a model that wrote none of
the engine, from the specification and the public API.

## Design of the checker

| Question | Options | Choice |
|---|---|---|
| How to judge linearizability | A general search, as in Knossos; lower bounds over time | Lower bounds. A run's phase, event count and history only advance, so each answer is compared with what anyone knew before its request. That needs no search: 826,000 runs (0.8 GB) took 25 s on 8 cores. |
| What handlers record | Results only; every replay | Every replay. A result shows only the last execution, and would hide a timeout that one worker saw before a failover took it back. |
| How records survive SIGKILL | A `write` per record; mapped files | Mapped files, with the length written last. The other was not measured. |
| How many workflows | One per scenario; one interpreter of scripts | One interpreter, so every check applies to every scenario. |

A handler may see a step's result before it is durable, because one commit carries the result and
the next wait. Requiring every execution to see the same result would be wrong. Each later
observation carries a digest of the results so far, and that must match the history.

## Mistakes in the tests themselves

- **The first proxy partitioned nothing.** It looked for the sender's address in the first read,
  which held only the transport's preamble. No promise check noticed. The table of maxima did: sends
  took 13 to 105 ms while "the leader was isolated". A partition that holds no traffic now fails.
- **A restored directory was not synced.** In run M1, a later power loss truncated the files that
  the test had copied. The node reported a corrupt store, moved it away and refilled, so the run
  gained an unplanned double fault. The copy is now synced.
- **The start of the load had no entry in the fault log.** In M0, cold JVMs under full load took up
  to 3.4 s for a send, against a limit of 2 s that is meant for a killed leader. The start was
  then counted as a restart of all nodes, with 5 s. A model that had not written the change rejected
  it: it also raised the 1 s limit on decisions and removed them from the healthy p99, although no
  node was failing, and M0 had missed that p99 with 243 ms. The exemption is removed. The runs below
  that followed M0 were judged with it, so they say nothing about the first 5 s of load, and cold
  nodes under full load are a known miss.
- **`CorruptStoreTest` raced with a compaction.** It required the node to become ready and to halt
  on a read, but a compaction often found the corrupt block first, and the node rightly halted. It now
  accepts either. The same review confirmed the race, and found one loss: no test proved that
  a read by itself halts the node. A separate test now corrupts a block after compactions have ended.

- **The recorder measured its own cold start.** Against warm servers, its 8 cores were 90 to 98% busy
  for the first 10 to 25 s, while it compiled its code and opened its TLS connections. Sends took up
  to 2.5 s (M4) and 3.9 s (M5) then; in M5 the servers were 45 to 85% busy. `--ramp-up` raised the rate
  over that time and exempted nothing. A model that had not written it accepted it, on three
  conditions: the 30 minutes come after the ramp-up, `verify faults` still runs without one, and the
  failed runs stay listed here. But a ramp-up also spares cold servers, and the cause was a guess. It is
  [replaced by a warm-up](#the-start-of-the-load).
- **An HTTP request could wait forever.** The timeout of the JDK's client ends when the response headers
  arrive. It now covers the body too.
- **One waiting health check overstated a restart.** A node serves the newest TLS handshake first, so
  in M3 a check that connected once got its answer up to 8 s after the port had opened. That moved the
  end of the fault, and with it the limit. Later runs try a new connection every 0.25 s.
- **The simulator injected a fault that its budget excludes.** On an experimental build with another
  schedule, seed 2846 of `mixed` lost a committed entry. A corruption after a kill restarts the node at
  once, so that no power loss precedes the recovery. But the recovery runs 2 µs later, and a second
  fault cut the power in between, with the only witness isolated. That is [undetectable fault
  2](../docs/internals/disk-verification.md#undetectable-faults). A fault of that node in those 2 µs is now postponed. The
  same seed then reports the damaged log, loses power 0.1 s later, and passes.

## Runs on one machine

Three nodes. The machine was shared with builds and benchmarks, at a load average of 13 to 80 on 32
cores, so delays are upper bounds. "Answers" means every check but the time limits.

| Run | Commit | Workload and faults | Runs | Answers | Delays |
|---|---|---|---|---|---|
| L1 | before 102bc51 | Scale 0.3, one kill | 5,013 | Clean | Not judged; up to 21 s at load average 75 |
| L2 | 102bc51 | Scale 0.2, all 14 process, disk and worker faults | 70,150 | Clean | Not judged. Sends resumed 0.2 to 0.5 s after one kill, and 0.6 s after one of two returned. **15 s after all returned.** |
| L3 | 0b7c2bf | `race=6500,storm=2000`, leader killed twice, once in a storm | 1,058,814 | Clean | **Failed.** Cold JVMs were overloaded past the first kill: sends 27 s, handlers 50 s. Second kill: 0.6 s and 1.1 s. |
| L4 | d35d40a | Scale 0.2, corruption, dropped connections, the ineffective partitions | 33,363 | Clean | **Failed.** A stall of 2.9 s, 7 s after a restart |
| L5 | 04e9613 | As L3 | 1,012,712 | Clean | **Failed.** Both kills passed (sends 0.7 s, handlers 1.1 s), but the cold start took 15 s, and a stall of 7.5 s came 14 s after a restart |
| L6 | 04e9613 | As L4, with real partitions | 34,698 | Clean | **Failed.** Partitions passed (sends 1.0 to 2.0 s), but the first crash took 4.9 s, and a stall of 6.9 s came 8 s after that restart |
| L7 | 45900df | One round of L6, to look for disk stalls with an `fdatasync` probe | 12,057 | Clean | Passed. Neither the stall nor a slow `fdatasync` occurred |
| L8 | 933df19 | Scale 0.5, all 17 faults, seed 1 | 309,100 | Clean | **Failed** 4,766 checks. Stalls of up to 19 s, 7 s after a restart |
| L9 | 79bf9f1 | As L8 | 310,251 | Clean | **Failed** 3 checks: decisions of 1.2 to 1.4 s against 1 s, just over 5 s after all nodes had returned. P7 and failover passed. Sends resumed 0.2 to 0.3 s after a kill, and about 0.9 s after one of two returned |
| L10 | de846e7 | Scale 0.15, all 17 faults, seed 1; load average about 36 | 72,286 | Clean | **Failed** 31 checks of P7: after all workers had been down, handlers ran up to 7.6 s after the new workers were started |
| L11 | 1b043e1 | As L8, on an otherwise idle machine of 8 virtual cores, without the exemption of the start | 327,536 | Clean | **Failed** 1 check of P7: the same case, 5.16 s. The machine was 90 to 98% busy. The cold start passed |
| L12 | 3bf0d6d | As L11 | 312,783 | Clean | **Failed** 4 checks of P7: the same case, 5.05 to 5.49 s |

The runs after the [fix of the workers' start](worker-start.md) had 8 cores of a machine whose other
cores were overloaded. They are otherwise as L11.

| Run | Commit | Verdict | Handlers after the workers' launch |
|---|---|---|---|
| L14 | f899e28 | Passed | 4.0 s |
| L15 | 9cde89e | Passed | 2.5 s |
| L16 | 63e72d3 | Passed | 2.0 s |
| L17 | 83b6980 | Passed | 3.3 s |

L18 had storms of 50,000 on 16 cores, at 63e72d3, with `kill-in-storm`, `kill-all` and `pause-leader`.
Every limit of a fault held, but it **failed** the p99 of decisions outside faults: 111 ms against 100.

L5 started 6,500 races a second. 542,000 of 762,000 (about 4,600 a second) were within 5 ms of the
deadline, and the event won 106,000 of those. The overloaded start and the stall cost the rest, so
L5 did not show 5,000 a second. M7 and M10 do.

## Runs on separate machines

Five servers of 2 virtual cores, and a recorder of 8 with three workers, with TLS and tokens. The
default workload is 815 runs and about 1,800 sends a second, and a worker was killed every 20 s. The
servers' clocks were corrected toward the recorder's every 10 s; the tolerance was 3 ms. Traffic
went through tunnels that took about a quarter of a core per server, and speeds vary between such
machines by up to a factor of 2.

| Run | Commit | Length and faults | Runs | Answers | Time limits |
|---|---|---|---|---|---|
| M0 | 102bc51 | 50 s, only worker kills | 41,761 | Clean | **Failed** at the cold start: 1,172 sends over 2 s, decision p99 243 ms |
| M1 | 102bc51 | 16.5 min checked, 31 faults; stopped for the fixes below, so its last minutes were not read back | 825,969 | Clean | **Failed** 7,702 checks. Timeouts came up to 22 s after all nodes had returned |
| M2 | 04e9613 | 30 min, 52 faults | 1,510,203 | Clean | **Failed** 6,132 checks: 148 of P7, 5,688 of sends, 283 of decisions, 13 of completions |

The longest delays of M2, by fault:

| Fault | Send | Timeout decided | Handler |
|---|---|---|---|
| Power loss of one node, also with an emptied, restored or rolled-back disk or a wrong clock | 1.7 s | 1.4 s | 1.5 s |
| Partitions that leave a majority, also one-way; pause of one node | 1.5 s | 1.2 s | 1.3 s |
| One clock jumps by an hour either way | 0.6 s | 0.5 s | 1.3 s |
| One disk at 20 operations a second | 1.4 s | 1.4 s | 2.0 s |
| One disk is filled; the node stops and is restarted | 4.9 s | 0.9 s | 1.2 s |
| Two nodes lose power and one returns; longest delay minus the outage | 1.0 s | 0.6 s | 0.7 s |
| All nodes lose power, five times; longest delay minus the outage | 3.5 to **6.7 s** | 2.0 to **5.7 s** | 2.1 to **5.7 s** |
| All disks at 10 operations a second for 35 s, through a storm, while a node loses power | 27 s | 19 s | 20 s |

Outside faults, the decision's p99 was 43 ms and the handler's 415 ms. The report lists eight
violations per promise. All 32 listed ones lie in the outage or within 12 s after a restart of all
nodes, including a further stall of 6 s that began 6 s after one. The others were not attributed.

### Second series

A second model that had written none of the engine listed the promises again. The checker did not
judge parking, continue-as-new, step retries, a handler that catches its suspension, sends without a
reference ID, acknowledged dead letters, the size limits, or the 3 s for a frozen worker. All were
added, and none found a bug.

There were six servers, and the same recorder. A small process on each server kept its clock on the
recorder's and reported the node's state, and the fault log was derived from those reports. In M8,
5,262 of 5,264 measured offsets were within 1.5 ms; the other two were 6 and 15 ms, each just after a
process had started. Two impaired nodes count as a lost majority for all runs, although only some
partitions have replicas on both. That is lenient for the other partitions.

| Run | Commit | Load and faults | Runs | Answers | Time limits |
|---|---|---|---|---|---|
| M3 | 8770083 | Default load, 250 s, 7 faults and a joining node | 208,810 | Clean | **Failed** 845 checks. Timeouts came 9 s after five of six nodes had returned, and 4.3 s late in a storm on a node that had restarted 36 s earlier |
| M4 | Servers as M3 | Default load, 70 s, no fault | 59,324 | Clean | **Failed** 420 checks of sends; the listed ones were in the first 2 s |
| M5 | Servers as M3 | 6,500 races a second, 75 s, no fault | 487,502 | Clean | **Failed** 4,700 checks of sends; the listed ones were in the first 4 s. 5,417 races a second were within 5 ms |
| M6 | A draft of 0b08132 and 640b7ee | Default load, 185 s, three power losses of all nodes | About 144,000 | Clean | Passed: decisions 0.8 s, handlers 1.4 s |
| M7 | As M6 | 7,500 races a second, 130 s, 4 faults | 900,002 | Clean | Passed. 5,947 a second were within 5 ms, and the event won 22% |
| M8 | 1b043e1 | Default load, 30 min, 48 faults | 1,537,858 | Clean | **Failed** 184 checks of P7, all while one disk was slow: up to 10.9 s |
| M9 | 9d445a8 | `mailrun bench` at 20,000 sends/s and a tenth of the default load; a kill and a power loss | 1,007,239 | Clean | Passed: the longest acknowledgement took 1.3 s. After the kill, the other five nodes refused up to 15% of the benchmark's sends as overloaded, for 7 s |
| M10 | 9d445a8 | 7,500 races a second, 150 s, 4 faults from 60 s on | 1,050,002 | Clean | Passed. 6,554 a second were within 5 ms, and the event won 29% |
| M11 | 8b0022a | Default load, 125 s, two slow disks, each through a storm | 97,450 | Clean | Passed: handlers 2.8 s |
| M12 | 3bf0d6d | As M8, but only its first 31 faults | 1,537,858 | Clean | Passed: decisions 1.6 s, handlers 2.5 s. One completion took 4.5 s, against 5 s, when a node lost power during moves |
| M13 | 5af9f43 | Default load, 12 min. The 17 faults that M12 lacked, closer together and with the slow disk lasting 38 s, through a storm; a joining node; a node that stayed down and was repaired | 622,777 | Clean | Passed: decisions 1.3 s, handlers 2.1 s |

M6 to M13 had a ramp-up of 10 to 30 s. The load, schedule and limits of M8 were fixed before
it started. The load is M2's plus the new scenarios, and kept the servers 60 to 75% busy on average.

M8 also reported 4,879 runs as not read back. A recording on the same cluster had been stopped before
its first fault, because the schedule had not started, and the new workers finished its open runs.
The trace has exactly 4,879 run IDs with that recording's prefix. `verify record` therefore needs a
cluster without open runs of an earlier recording.

M12 did not follow its whole schedule. The second third was submitted 8 minutes late, so those minutes
had load and worker kills but no other fault, and the last 17 faults fell after the end of the load.
No slow disk of a single node met a storm in M12, so it did not repeat the case that M8 had failed.
The replaced machine rejoined in the last minute.

### The start of the load

Were the slow first seconds of M0, M4 and M5 the recorder's or the product's? `--warm-up-nodes` separates
them: the recorder's JVM first runs the workload for a minute against a one-node cluster on its own
machine. It then opens new connections, starts new workers, and applies the full rate to the cluster
under test. Each run below had a newly formed cluster of new processes, with the product code of bf0ca62
and no ramp-up. The default load had five servers, and the race six. The runs are in their order.

| Run | Load | Recorder | Runs | Longest send | Longest decision | Verdict |
|---|---|---|---|---|---|---|
| S1 | Default, 40 s | Warm | 33,994 | 0.39 s | 0.22 s | Passed |
| S2 | Default, 40 s | Cold | 33,990 | 0.56 s | 0.61 s | Passed |
| S3 | Default, 40 s | Warm | 33,991 | 0.76 s | 0.25 s | Passed |
| S4 | 6,500 races a second, 30 s | Warm | 195,002 | 2.39 s | 1.41 s | **Failed** 261 checks of sends and 70 of decisions |
| S5 | As S4 | Warm | 195,002 | 0.33 s | 0.15 s | Passed |
| S6 | Default, 70 s; power loss of all nodes, a nearly full disk | Cold | 59,323 | 0.92 s outside faults | 0.09 s outside faults | Passed |
| S7 | As S4 | Cold | 195,002 | 3.03 s | 0.27 s | **Failed** 1,185 checks of sends |
| S8 | As S4 | Warm | 195,002 | 0.23 s | 0.13 s | Passed |

No answer was wrong. There were two causes, with different signatures:

- **A cold recorder delays all sends.** In S7 the median send took 1.2 to 1.7 s for five seconds, and the
  recorder's machine was 95 to 100% busy for ten. S5 and S8 differ only in the warm-up, and their medians
  stayed below 60 ms. That supports the guess for M5.
- **A node without its AOT cache delays a minority.** In S4 the median stayed below 50 ms, and only the
  tail was slow, for five seconds. The creation of one node's cache had failed, so it ran S1 to S4
  without one, and it was 97 to 100% busy. The cache was created before S5. That is one run, so the cause
  is likely and not proved. Even with a cache, the C2 compiler takes 0.5 to 0.8 of a cold node's 2 cores.

The failure at the default load (M0, M4) did not recur even with a cold recorder, so its cause stays
unproved. The product has changed since.

A rehearsal on the shared machine (L13: three nodes with TLS, a warm recorder, 15 s, 12,722 runs) failed
25,240 time limits with sends of up to 11.6 s, and gave no wrong answer. The load average was 110 on 32
cores.

### The whole schedule

These runs have the load and the 48 faults of M8, a warm recorder and no ramp-up. The load lasts 1,830 s,
and the faults begin within its first minute. Each third of the schedule started as the previous one
ended. The load, schedule and limits were fixed before the first run.

| Run | Commit | Runs | Answers | Time limits |
|---|---|---|---|---|
| M14 | 9cde89e | 1,550,562 | Clean | Passed. The first seconds: sends 0.3 s. One slow disk through a storm: handlers 2.5 s. After all nodes had returned: sends 1.6 s, handlers 1.5 s |
| M15 | 63e72d3 | Not read back | Not judged | Stopped after 23 minutes, because a simulator scenario had found a commit stall in that commit. No send had missed its limit |
| M16 | 83b6980 | 1,550,564 | Clean | Passed. The first seconds: sends 0.5 s. One slow disk: handlers 2.2 s. After all nodes had returned: sends 1.4 s, handlers 2.1 s |

The run was repeated because the simulator prompted further fixes, not because of a failure. All
measured clock offsets of M14 and M16 were within 0.9 ms. While one disk was full, a send took 2.3 s in M14
and 3.1 s in M16, although the node stops and decisions took under 0.9 s. That is within the limit for
an impaired node; its cause was not examined.

## Bugs found

None gave a wrong answer.

| Symptom | Cause | Fix | Checked again |
|---|---|---|---|
| Timeouts 15 to 22 s after all nodes returned (L2, M1) | A restart applied up to 64 MiB of log again, on a cold JVM | 0a05990 flushes by age | M2: at most 5.7 s, still over the limit. L9: about 1 s |
| Timeouts 5.7 and 9 s after all nodes returned (M2, M3) | A cold JVM applied its log again while it answered TLS handshakes and retries | 0b08132, 640b7ee | M6, M8: at most 1.8 s. Part of that gain is a moved start: a node now opens its ports after it has applied its log. From the power loss, with 3 s before the restart, the longest delay fell from 23 s (M3) to 9.8 s (M6) |
| One node's HTTPS port stalled for 106 s after a 7 s pause (M1) | A backlog of TLS handshakes for clients that had timed out and reconnected. [Reproduced](http-server.md#the-stall-after-a-pause) on the same commit, for 7 and 20 s; the run itself has too little evidence to prove it | 04e9613 (BoringSSL), f05703d, 9ea4a6e | M2 had no such stall after three pauses of one node |
| Stalls of 3 to 19 s, some seconds after a restart (L4, L5, L6, L8) | A follower could take leadership while 2,048 entries behind, and an entry is a whole batch. My first guess, a stalled disk on the shared machine, found no support in L7 | 961bdf0 | L9: at most 1.4 s, on a less loaded machine. M8 had none |
| With one disk at 20 operations a second, ordinary timeouts waited 10.9 s behind a storm (M8) | Syncs of about 0.4 s are too fast for a hand-over, and the leader wrote a fixed small number of timeouts for each commit. The other slow disk of M8 met no storm, and passed | 8b0022a | M11: 2.8 s. M13: 2.1 s |
| Handlers ran 5.2 to 7.6 s after all workers had returned (L10, L11) | The compiler threads of five JVMs on shared cores starved the event loops. My guess, that the backlog is served out of order, was wrong | 03d8545, for nodes only, after which L12 still failed. 54ca3d8 and 5b49897 give `mailrun worker` an AOT cache and two compiler threads, and the test's workers now start like it. The model that wrote the checker accepted that, because the limit still counts from the launch, on the condition that the guarantees name these options as an assumption | L14 to L17 |
| One node of a new cluster delayed sends by 2.4 s (S4) | Probably its missing AOT cache. The training had failed with `node1 exited during start-up`, and nothing reported the missing cache. Why the training failed is unknown | A node now warns of a missing cache | S5 and S8 passed with the cache |

## Planted bugs

Each was compiled over the production classes of 933df19, and run once with `verify faults` at scale
0.1. [The simulator's list](simulator.md) is longer.

| Planted bug | Caught as |
|---|---|
| No deduplication after the run closes | `ANSWERS`, 112 violations |
| `closeOnTimeout` closes nothing | `CLOSE_ON_TIMEOUT`, 227 |
| Deadlines are computed from the earliest bound | P6, 287 |
| Reads skip the leadership check | `READS`, 29, under partitions and pauses of the leader |

## Not covered

- The race at scale with faults (M7, M10) had a ramp-up, and was not repeated on later commits.
- Failover at peak load was judged by this checker on six nodes at 20,000 sends/s. On twelve nodes at
  40,000, only `mailrun bench` measured it.
- No disk was corrupted, and no machine was suspended, in the runs on separate machines.
- `corrupt-disk` also hit the log's header in every run, so it never tested damage that is only in
  the middle of a log. The storage tests do.
- The workload has no parallel steps, replay that departs from its history, retention or backup.

## Results of 0.1.0

The [commands](../docs/internals/fault-runner.md) are `mailrun verify record` and `check`, on six virtual
machines of 2 AMD EPYC cores with TLS and tokens and a recorder of 8, unless a row names others.
Traffic between the machines passes through tunnels, and their speeds differ by up to a factor of 2.
A row is one run unless it gives a number. None gave a wrong answer.

| Load and faults | Commit | Time limits |
|---|---|---|
| 30 minutes, 1.55 million runs, a worker killed every 20 s. 48 faults: power loss of one, two and all nodes; full, partial and one-way partitions; pauses; clock jumps; full, slow, emptied, restored and rolled-back disks; a destroyed, repaired and replaced machine. Splits and moves overlapped some. The full load met a new cluster at once | 83b6980 | Held |
| The race: 6,554 waits a second with an event within 5 ms of the deadline, of which the event won 29%. 150 s, with a power loss, a partition, a clock jump and a kill after the first minute. The rate rose gradually at first | 9d445a8 | Held |
| The race on a new cluster, at its full rate from the first second: 5,300 a second within 5 ms, for 30 s without a fault. Two runs | bf0ca62 | Held. **Missed in a third run**, in which one node had no ahead-of-time cache: sends took 2.4 s and decisions 1.4 s |
| `mailrun bench` at 20,000 sends/s, which is the peak rate for six nodes, with a kill and a power loss | 9d445a8 | The longest acknowledgement took 1.3 s. **After the kill, up to 15% of sends were refused as overloaded, for 7 s** |
| [`mailrun bench` alone](performance-0.1.0.md#the-target-load-on-twelve-nodes) at 40,000 sends/s on twelve nodes, with a kill | 3bf0d6d | The longest acknowledgement took 0.6 s, and nothing was refused |
| [220 nodes](performance-0.1.0.md#245-machines) under 40,000 sends/s, with two power losses and a tenth of the machines cut off | 5b49897 | Held. **An earlier commit missed 57 on [850 nodes](performance-0.1.0.md#1000-machines)**, and that size was not repeated |
| `mailrun verify faults --scale 0.5 --storm-period 10s`: three nodes and two workers on 8 cores of one machine, all 17 faults | 83b6980 | Held. After all workers had been down for 30 s, their handlers ran within 3.3 s of the new workers' launch |
| `mailrun verify faults --faults kill-in-storm,kill-all,pause-leader --scale 0.2 --rate storm=2500 --storm-period 20s`: storms of 50,000, on 16 cores of one machine | 63e72d3 | Held during the faults. **Missed outside them**: the decision's p99 was 111 ms against 100, and its maximum 125 ms |

The longest delays of the 30 minutes:

| Situation | Send | Timeout decided | Handler has run |
|---|---|---|---|
| No fault | 0.5 s | 0.5 s, and 24 ms at p99 | 0.6 s |
| One node is killed or loses power, also with its disk | 1.2 s | 1.1 s | 1.1 s |
| One node is cut off or paused | 1.5 s | 1.3 s | 1.4 s |
| One clock is wrong by an hour | 0.2 s | 0.3 s | 0.3 s |
| One disk is slow or full | 3.1 s | 1.3 s | 2.2 s |
| One disk is nearly full; sends are refused until other nodes lead | 7.6 s | 0.06 s | 0.3 s |
| Two nodes lose power, from the return of one | 0.3 s | 0.5 s | 0.5 s |
| All nodes lose power, from the return of all but one | 1.4 s | 1.2 s | 2.1 s |
| All disks do 10 operations a second for 35 s, through a storm and a kill, from the end of that. Sends during it took up to 20 s | 2.5 s | 0.3 s | 0.5 s |

A node has returned when its HTTP port answers. It opens that port after it has applied its log: all but
one node were back 5 to 8 s after their processes had started.

## After the new store, scheduler and cluster time

A third model that had written none of the product compared the specification's promises and
`docs/guarantees.md` with the checker. All 25 labels had checks, with three gaps:

| Gap | Change |
|---|---|
| `UNREAD_EVENTS` promises a re-send to exactly one run, but the workload never re-sent | 52dd363 re-sends one dead letter to two runs at once. F2 checked 5,464 |
| `verify record` killed one worker at a time | f764043 adds `--max-worker-kills` |
| `UNREAD_EVENTS` covers undecodable events, which the workload lacks | Listed among the promises that the fault runner does not check |

### Method

Six servers of 2 virtual cores and a recorder of 8, with TLS, tokens, AOT caches and a warm recorder. A
script on each server followed a fixed schedule, kept the clock on the recorder's, and reported when each
fault began and when the port answered again. It cut links with blackhole routes. The hosts injected
power losses, and slow disks and links. In F1 and F2 the servers were 57 to 77% busy, including 2 to 10%
of steal, and the largest clock correction was 2.7 ms, against a tolerance of 3.

Wrong clocks and the copied node had the scope `none`, so they extended no limit. Two impaired nodes, a
split into three and three, and slow disks on all nodes counted as a lost majority for all runs. That is
lenient where a partition kept its majority.

The F runs had `--workers 4 --worker-kill-interval 20s --max-worker-kills 3 --worker-deploy-interval 2m`,
the default load, and these faults:

| Kind | Faults |
|---|---|
| Power loss | One node; two nodes, twice; all nodes, twice, once with a clock a day ahead |
| Kill | One node, also 30 ms into a storm, and twice for a minute; two nodes; all nodes in a storm; a rolling restart |
| Disk | Emptied; restored from an older copy; one at 20 operations a second; all at 10 |
| Network | A node cut off from one, three or all peers, or from clients; three and three; 100 ms; 5% loss; 5 Mbit/s for 75 s |
| Clock | One an hour ahead and one an hour behind, across a restart; one a day ahead; two ahead by 3 and 0.3 s, across a partition |
| Other | Pauses of one and two nodes; a copy of a running node, which exited with status 70 |

### Runs

No run gave a wrong answer.

| Run | Commit | Load and faults | Runs | Time limits |
|---|---|---|---|---|
| F1 | 7e18e32, with the option of f764043 | As above, 30 min | 1,563,867 | Passed. Closest: a send 4.3 s after all disks had been slow, against 5 |
| R1 | As F1 | 6,500 races a second for 180 s; a kill, a partition, a pause, a power loss, two wrong clocks | 1,170,010 | Passed. 5,620 a second were within 5 ms |
| U1 | 7311692 to F1's | The earlier release's load and workers, 300 s; kills of an old and a new node during the upgrade, and one after it | 254,869 | Passed: sends 0.4 s |
| O1 | 52dd363 | More steps, long runs and re-sends, 310 s; kills during start-up, catch-up and a refill; all nodes killed twice in 5 s | 188,197 | **Failed** 370 checks |
| W1 | 52dd363 | `verify faults --scale 0.5 --storm-period 10s --workers 3` on 8 cores, with 8 faults of workers, disks, connections and placement | 182,093 | **Failed** 148 checks |
| F2 | 64806c4 | As F1, and a lost machine | 1,565,076 | Passed. After all nodes had returned: sends 2.8 s, handlers 2.5 s |
| R2 | 64806c4 | As R1 | 1,170,002 | Passed. 5,717 a second were within 5 ms, and the event won 37% |
| U2 | 7311692 to 64806c4 | As U1 | 255,005 | Passed: sends 0.4 s |
| W2 | 64806c4 | As W1 | 182,857 | Passed, with 965 ms against 1,000. Nothing had been fixed, so that is chance |

- **F2 lost a machine without plan**, in its tenth minute. The cause is unknown, because its logs went with
  it. The other five lost power 30 s later. An empty replacement answered after 144 s and was ready 14 s
  after that. The fault log counts it as a crash from the workers' last answer. The slow disk and the delayed
  link were postponed to later gaps in the schedule.
- **F2's older copy went with that machine**, so a new one was taken from the running node. It lacked an SST
  file. The restored node stopped with status 70, and at its next start moved the store away and refilled.
- **O1's violations all follow one kill**, of up to 7.6 s: 284 sends and 86 of P7. An emptied node was still
  being refilled and did not vote, so the partitions on both had no majority until the killed node returned
  after 7.8 s. The fault log had ended the first fault when the port answered, 14 s before the node was
  ready. The log was not corrected, and O1 was not repeated.
- **With TLS, each SIGTERM of F1 logged a `BlockingOperationException`.** The HTTP listener waited for its
  handshake thread on Netty's global executor. e9d5d54 removes the wait, and F2's six had none. Two process
  tests passed without the fix, probably because the JVM exited first, so it has no test.
- **The AOT training of 7311692 failed once in eight**, again with `node1 exited during start-up`. These machines
  take outgoing ports from 16,384 on, which overlaps the training's ports. That is a guess.

### Timeouts after all workers were down

This miss is open. In W1, timeouts of 100 ms that the backlog's handlers had just opened reached the history
1.0 to 1.4 s late, 3 s after the workers' launch. Outside a storm, the checker takes that time as the
decision. The starting JVMs share the nodes' cores, so commits slow down and `WorkBudget` falls to its
minimum of 4,000 tokens a second, which timeouts share with the backlog's tasks.

These runs of 64806c4 had W1's load and only `stop-all-workers`, 15 s after the start. The first two rows
alternated. "Decided" is the maximum of `mailrun_timer_lateness_seconds`.

| Build | Decided, s | In the history, s | Violations in the fault |
|---|---|---|---|
| Unchanged | 0.72, 0.67, 0.94 | 1.7, 2.4, 2.2 | 773, 1,507, 1,196 |
| Timeouts with weight 16 instead of 4 | 0.71, 0.56, 0.47 | 2.1, 1.7, 1.2 | 1,590, 231, 60 |
| `MIN_RATE` of 16,000 | 0.68, 0.30 | 0.66, 0.60 | 0, 0 |

My guess, the weights, was wrong: the minimum rate is the limit. It was not raised, because it also bounds
the background work beside live sends under overload, and that cost was not measured. Two of the six failed
runs also failed `TIMER_LATENESS` outside the fault, which was not examined. A run without AOT caches on a
shared machine decided in 1.3 s and wrote in 3.3 s.
