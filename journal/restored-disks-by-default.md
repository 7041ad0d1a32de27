# Restored disks: the default keeps the answer

This continues [rebooted disks](rebooted-disks.md). 0.4.0 chose to serve in three histories in which a restore lost acknowledged sends, and offered settings
that wait. For 0.5.0 the rule is that the default keeps the answer where time and a right answer conflict. [What still cannot be told apart](indistinguishable-histories.md) is listed separately.

## A commit and its mark

A rollback is revealed only by a mark that was durable outside the volume before the acknowledgement. 0.4.0 synced the state file with a commit only once a voter had been silent for 0.3 s.

| Option | Why not | Used |
|---|---|---|
| Sync the state file after each WAL batch | Every commit waits for a second fsync, on a root disk that may be much slower than the data disk | As the fallback |
| Wait until the other voters have echoed the mark, or for that sync | Not built. It adds a round trip, and two messages for each peer and batch. The echo is only in the peer's memory, so a crash of that peer leaves a window | No |
| Sync an intent in parallel with the WAL | A torn last batch and a lost one look the same, so ordinary power losses would wait for an operator | No |
| **Commit once every voter has the entry in its WAL, or a quorum has also synced its state files** | | Yes |

The first alternative is an ordinary commit by the voters that remain after any one is rolled back, so it needs three voters. Votes and terms always wait for the sync.
Raft's `onSynced` now means both writes, and everything that relied on it is unchanged. The new `onLogged` only advances commits and application. A follower reports it with `AppendLogged`.

The sync has its own thread. The WAL goes on for up to 1,024 batches beside a stalled sync, and then the node counts as slow.
Batches now overlap, so a restarted Raft core starts only after the sync of its group's *last* write.

`scripts/bench-local --runs 5000 --rate 500 --warmup 25s --duration 15s` ran three times each, alternately, with one build. With `state-dir` on the data disk, a commit
takes the same path as in 0.4.0. The other variant had it on a loop device, whose file was on that same disk. Three nodes, a worker and the generator shared three cores of an overloaded machine. No answer was wrong.

| `state-dir` | Ack p50, ms | Ack p99, ms | Event loops, µs a send | State file threads, µs a send | All threads, µs a send |
|---|---|---|---|---|---|
| On the data disk | 2.27, 1.86, 2.43 | 28, 13, 26 | 1,700, 1,528, 1,606 | 0.5, 0.5, 0.5 | 4,869, 4,464, 4,602 |
| On another device | 2.67, 2.48, 2.64 | 22, 22, 15 | 1,757, 1,754, 1,637 | 178, 176, 168 | 4,705, 4,558, 4,615 |

The median commit is about 0.4 ms slower. The loops and the new thread use about 0.3 ms more CPU a send, which the JIT compiler hides in the last column. At this rate nearly every send has
a batch of its own, so that is the highest cost for each send. Higher rates, a real second disk, and the fallback alone were not measured.

## A state file cannot confirm alone

| Option | Why not | Used |
|---|---|---|
| State files only contradict | A reboot beside a dead node would need an operator whenever the third process had restarted too | No |
| A fourth level of trust in Raft | Ballots, recovery and the wire would all change, also for 0.4.0 | No |
| Any peer that has not rebooted lets the node count | It may have been down throughout, and share no group with the waiting replica | No |
| **Each replica counts once it hears from a voter of its group that counts** | | Yes |

- A state file must not widen the range in which a process can confirm. Otherwise two restored machines confirm each other when one of them reboots again.
- I first let a peer's known rollback stop a disk that its state file confirms, even with all voters up. `RandomFaultTest` then hung after a power loss of all nodes beside
  one restored volume, which 0.4.0 survives. That rule was removed.
- `corrected-clocks` 2091 hung with 23 nodes, although every worker had survived: no worker used the two running voters of one group. So a peer whose own disk a process has confirmed
  now supports a state file, if the mark that it stored is from the node's last seconds. The chain always starts at a process that kept running.

## A missing state file is evidence

Volumes that are restored onto new machines, which is what Kubernetes does, leave one trace: the machine has no state file of the disk's last process. Volumes that merely moved leave the same one.
Such a disk now counts as lost until a process confirms it, a leader verifies it, or the operator acts. A minority of them delays nothing.

The cost falls on a deployment that replaces most pods at once, or its only pod, while no worker or gateway runs. A second volume for the state file would avoid that, but would be restored with the first.
A node that runs without a state directory has no such trace, and serves as before.

## The backup location

| Option | Why not | Used |
|---|---|---|
| Compare each partition with its position in the newest manifest | A replica that lags is older than the backup too. It also needs a listing and a large object within the timeout | No |
| The coordinator's marks in the manifest | It knows only its own peers | No |
| **Each node replaces one small object with its mark after each backup** | | Yes |

A process reads the object before it first replaces it, so an outage of the location at the start only delays the contradiction. An unconfirmed disk waits one more
`disk-verification-timeout` for the answer. Waiting for the store's own timeouts would have let a silent S3 endpoint stop a rebooted cluster for minutes.

## Seeds

| Build | Seeds | Failures |
|---|---|---|
| The commit rule alone | 1,500 of the default rotation | None |
| With the wait of rebooted quorums | 1,500 of the rotation, and 100 of each of eight disk scenarios | `corrected-clocks` 2091, described above |
| With the backup location | 900 of all scenarios | None |
| Final | 1,500 of the rotation, and 400 each of `storm`, `suspended-survivor`, `stopped-clocks`, `corrected-clocks` and `ended-lag` | None |
| Final | 40 of `mixed-speeds`, from 7102 | 4, and also 7101, each with 25 to 31 leader changes where the limit is 24 |

That failure of `mixed-speeds` was open in 0.4.0, at 1 of 22 and 1 of about 70 seeds. The rate may have risen: 7101 and 7111 pass on 0.4.0, although any change of timing shifts the seeds.
The simulator gives every node a state disk, so a slow core now handles a second answer and a second completion for each batch. I did not trace whether that is the cause.

The pinned seed of `no-worker-path`, 42006712, no longer fails, because its timing has shifted. 3,100 further seeds did not show its bug, which [a test without a seed](bugs/k54-gossip-in-phase.md) now covers.

A client that knows only one of two rebooted nodes costs up to 0.5 s more than one that knows both, because the second node counts after the first.
