# Only a command sets cluster time back

This replaces the rewind's trigger in clock-majority.md. The rewind itself, with index time, stays.

## Problem

In 0.3.0 a restart of all nodes was the correction: the wall clocks established time, and each partition that was ahead
set its log time back. But a restart with slow clocks looks the same, so nothing could trust the result. Each repair of
that added a mechanism, and left a known issue:

| Mechanism | Why it existed | What stayed wrong |
|---|---|---|
| Rewound time counted as a possible lag | The new clocks might be the wrong ones | A reboot or suspension of all machines was added to timeouts, for as long as the error had been |
| Uptimes of workers in log entries | To measure those outages | It needed all workers, and at most 16 |
| An epoch for each restart, merged by maximum | A worker's bound might predate a correction | A worker that missed an ordinary restart ended no lag |
| Wall clocks chose between two held times; a starting node ignored a peer for 0.5 s | A node might have missed the restart | With a fast wall clock it brought the old time back |

Six tests were expected to fail. Their proofs were right, and all assumed that nodes must infer a correction.

## Options

| Option | Result |
|---|---|
| Keep inferring, with more evidence | Not built. Each proof has two histories with equal disks, clocks and messages. |
| A permanent offset in place of a rewind | Not built. After an error of a day, a 48-hour wait from before it would expire a day early. |
| Wait until the wall clocks reach log time, without a command | Not built. After an error of a year, that is a year. |
| **An operator's command raises an epoch** | The four mechanisms are gone from the nodes. Three survive in the migration module, for entries of version 3. |

## Decisions

- **The epoch is a cluster setting.** The controller commits it, and the existing wait for a settings revision tells the
  command when every partition has applied it. It also travels in each clock message and in the log, and a node takes the
  highest that it sees. So a node that was cut off needs no controller, and a map that lost the change does no harm.
- **A new epoch resets the steady clock as a restart does.** No process restarts, and the command also ends a lag.
- **The highest log time spreads in clock messages.** With only its own logs, a node of idle partitions would establish a
  slow time, and its peers would adopt that. It also lets any node answer `cluster status` for the cluster.
- **The limit holds at all times, not only at a start.** Logs are replayed while the clock starts, so a check at the first
  vote would race with them. A clock below the limit follows its wall clock again, so NTP ends the wait without a quarantine.
  The cost: one log time that is wrongly far ahead stops the whole cluster until the command, not one partition.
- **A replica of version 3 counts only once it leads.** It may predate a rewind by 0.3.0, and would stop a running cluster.
- **A possible lag does not prevent the rewind.** Only the first entry of an epoch can cause it.
- **The command is refused without a majority of wall clocks that agree.** Otherwise it would take a running cluster's time away.
- **Frames to workers carry the epoch plus 1.** The SDK of 0.3.0 takes 0 for unknown, and would keep an older value.

## Evidence

- `CorrectionTest` has the missed correction with a fast wall clock, and `WorkerTimeTest` the worker that missed a restart.
  Both were expected to fail. `RewindTest.outageThatNoMachineMeasuredExtendsNoTimeout` replaces those about outages.
- The scenario `corrected-clocks` runs the command on running and waiting clusters, and then cuts the power of all nodes.
  `slow-restart` boots all nodes an hour slow.
- Three real nodes that were an hour ahead: after a restart, status, readiness and the log named the command. It returned
  within 1.5 s, including the start of its JVM, and an open timeout of 600 s then had 599.5 s left.
- A rolling upgrade from 0.3.0, with all wall clocks stepped by an hour so that any new establishment would show: time stayed
  within 0.4 s after each node, which is the delay of the measurement, and no timeout was early.

## What remains

- The command trusts the wall clocks. If they are slow, timeouts that start before they are set end early. 0.3.0 covered that
  case, at the price of the first row above.
- A correction that is shorter than the downtime of a restart needs no command to take effect. Without one, running workers
  keep the old time as a possible lag for 20 minutes, and would confirm a wrong forward step of that size.
- While a node of 0.3.0 remains, the command is refused, and upgraded nodes do not follow a restart backward. A worker that is
  attached to both releases sees two epochs, and keeps only its latest frame.
