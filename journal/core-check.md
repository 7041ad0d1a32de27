# An independent check of the core under faults

An independent tester, a model, wrote [a load script and a checker](reproductions/core-check/) that share
no code with `mailrun verify`. Eight runs with 52,330 workflow runs showed no lost, repeated or reordered
event, no early timeout and no inconsistent read.

```sh
export MAILRUN_HOME=$PWD
journal/reproductions/core-check/record.py out --seconds 170    # needs root, unshare, nft and cc
journal/reproductions/core-check/check.py out --verbose
```

`record.py` starts separate processes with TLS, tokens and zones. SDK and HTTP clients race starts, sends,
duplicates, reads, cancellations, holds, re-sends and listings on the same runs. Handlers record every wait,
step, child and run-to-run send. `check.py` compares both records with the final mailboxes and histories.
It reported an event, a dead letter and deadlines that were altered in a copy of one record.

## Runs

Each lasted 150 to 210 s, with 25 to 60 starts a second, on five cores of a shared machine. The scripts grew
between runs: holds and re-sends are in runs 5 to 8, and listings under faults in 7 and 8.

| Run | Commit | Nodes, replicas, workers | Faults | Result |
|---|---|---|---|---|
| 1 | b5529c9 | 6, 5, 4 | Kills, cuts and resets of two nodes or a zone; loss, clock steps, emptied and full disks, worker faults | Held, except as noted below |
| 2 | b5529c9 | 4 to 6, 3, 4 | Joins, drains, overload, steps of a majority of clocks, `--record-index=1MiB` | Held |
| 3 | b5529c9 | 3, 3, 4 | Restart loops of one, two or all nodes, on full disks or with kills during the start | Held |
| 4 | 7b9fdc6 | 5, 5, 4 | Two nodes miss 400 MB, with a second fault during the catch-up; overload | Held |
| 5 | 7b9fdc6 | 7, 5, 100 | Kills, pauses, cuts, resets, loss, zones, drains | 6 steps repeated |
| 6 | 67377057 | 5 to 6, 3, 100 | New mounts of one, most or all nodes; resets, cuts, drains, a join | 5 steps repeated, 1 at-most-once step unknown |
| 7 | 67377057 | 6 to 9, 5, 3 | Steps of a majority of clocks, by 1.4 s to a day, together with kills, pauses and lost zones | Held |
| 8 | 8478df0f | 6, 5, 4 | The faults of runs 1 and 4, and new mounts | Held |

- Run 1 counted P7 from the launch of six JVMs, which took up to 7 s to open their ports. Later runs count
  from the open ports.
- The sampled repeats of run 5 followed resets between nodes. They match [workers/04](bugs/workers-04-isolated-leader.md),
  whose fix came later. The resets of run 6 repeated no sampled step.
- The sampled repeats of run 6 followed a restart of all nodes, after which 600 TLS connections took 5 s on saturated
  cores. With two cores for the workers and three for three nodes, restarts repeated none of 200 steps, with
  60 or 300 workers.

Reading the code led to four bugs, each with its own script:
[zone loss during a move](bugs/new-zone-loss-during-move.md),
[child outcomes on nearly full disks](bugs/new-low-disk-blocks-child-outcomes.md),
[a small worker's backlog](bugs/new-small-worker-overloads-nodes.md) and
[stuck deliveries](bugs/new-stuck-deliveries-exhaust-read-budget.md).

## Limits

Disks are tmpfs, so no run had a slow sync or lost an unsynced write. A clock step shifts the process's wall
clock, but not file times. The checker applies the 5 s of P7 from the end of each fault, and only prints
the failover times and the delays of handlers. It does not cover retention, storms, backups or parking.

## Power losses, and faults during moves

Another independent tester, a model, added `record_power_loss.py`, whose disks are ext4 or XFS on loop devices.
A power loss shuts the file system down without a flush, so unsynced writes are lost, but no sector is torn.
All checks held in seven runs at d1b54075, with TLS, 35,443 workflow runs and 115 faults.

| Nodes, replicas, workers | Faults |
|---|---|
| 6, 5, 4 | The defaults of `record.py` |
| 3, 3, 2 | Power losses of one, two or all nodes, also during starts, surges and catch-ups; frozen disks |
| 4 to 7, 3, 2 | XFS and witness directories: power losses, kills, cuts and pauses during moves, splits and repairs |
| 3 to 6, 3, 2 | A follower misses a split, and returns while the child lacks its majority |
| 3, 3, 2 | Full disks on one or all nodes, with power losses; a disk frozen for over 40 s during a surge |
| 20, 5, 30 | Lost, emptied, paused and frozen zones; faults of two nodes and of workers |
| 3 to 6, 5, 40 | Steps of 9 s; overload and faults of two nodes during growth and drains |

## Storms and reused run IDs

A third independent tester, a model, added `record_storms.py` and `check_storms.py`. They race sends with storms, and reuse the
IDs of receivers and children under a short retention. The two checkers reported all ten planted violations. All runs used TLS.

| Script | Commit | Nodes, replicas, workers | Load and faults | Result |
|---|---|---|---|---|
| `record.py` | c182902c | 6 to 7, 5, 120 | 6,033 runs, 18 faults | 11 of 13,502 steps repeated |
| `record.py` | c182902c | 18, 5, 16 | 3,433 runs, 17 faults | Held |
| `record.py` | 8edd5467 | 5 to 6, 5, 6 | 9,624 runs, 18 faults, overload | Held |
| `record_storms.py` | c182902c | 4 to 5, 3, 2 | 355,063 waits, storms of 50,000, a retention of 6 s, 10 faults | Held |
| `record_storms.py` | 8edd5467 | 5 to 6, 5, 200 | 277,834 waits, storms of 30,000, a retention of 5 s, 18 faults | Held |

All 11 repeats followed two restarts of all seven nodes on eight shared cores, as in run 6 above. Their cause was not isolated.
During a storm of 300,000 waits whose handlers each started a child, no live send was refused or took over 225 ms.

## Chains of steps on full workers

A fourth independent tester, a model, added a worker with four handlers (`SMALL_WORKER_TASKS`) to each worker process. Every 20 s, 24 runs fill
these workers with 60 rounds of ordinary, parallel, retried and at-most-once steps, which outlast a time slice. `check.py` compares the checksum
of earlier results that each step saw with the history. It reported a step result that was altered in one record. All checks held, with TLS.

| Script | Commit | Nodes, replicas, workers of the default size | Load and faults |
|---|---|---|---|
| `record.py` | 8bf1b795 | 6, 5, 4 | 8,266 runs, 26 faults |
| `record.py` | 8bf1b795 | 5 to 7, 5, 60 | 4,499 runs, 16 faults, a surge |
| `record_storms.py` | 8bf1b795 | 5, 5, 3 | 153,788 waits, storms of 30,000, a retention of 6 s, 7 faults, no chains |
| `record_power_loss.py` | 8bf1b795 | 3 to 5, 3, 4 | 6,225 runs, 8 faults |
| `record.py` | a44c2e72 | 6, 5, 4 | 8,271 runs, 22 faults |
| `record.py` | 853808b7 | 5, 5, 100 | 3,451 runs, 19 faults, overload |
| `record.py` | f0b90f57 | 6, 5, 4 | 5,394 runs, 14 faults |

The first version of the new check wrongly added the results of a round whose at-most-once step had ended as unknown, and reported one such run.
