# The deterministic simulator

## Problem

The promises fail in interleavings that real processes reach once in hours and never repeat. They
also speak of true time, which a test on real machines knows only to a few milliseconds. And the
consensus code is our own, so it has no history of use to rely on.

## Decisions

Only this design was built; the alternatives were rejected for the reasons given.

- **Run the production `Node`, not a model.** A model would have found none of the bugs below, all
  of which lie between components. The price is a rule for all node code: no threads, clocks or
  unseeded randomness of its own.
- **Simulate TCP, not datagrams.** A partition holds frames back and delivers them seconds later,
  and a power loss sends no FIN. A network that only drops packets would have missed the delayed
  clock reply and the late run-to-run send.
- **Judge what clients and handlers saw.** Handlers run a script and report every outcome of every
  replay. The checks then survive a rewrite of the internals: when followers changed from executing
  commands to adopting the leader's checkpoints, no check changed. Only the fault budget, the storm's
  command count and the comparison of stores look inside a node.
- **Many short seeds, each with a few fault kinds**, rather than long seeds with all kinds. A seed has
  about 130 sends and 19,000 events. A kind that is drawn repeats within the seed, which is how
  consecutive suspensions came up.
- **Production timeouts, tiny sizes.** P7 depends on the real election timeout. Snapshots and
  evictions would never happen in ten seconds with the real cache and log sizes.

## Bugs found in the system

Seed numbers are omitted, since any change to the code or the fault kinds gives a seed a new meaning.

| Rate | Symptom | Cause | Fix |
|---|---|---|---|
| 4 in 10,000 | A handler was told that its send was refused, yet the event arrived | An attempt of the sender's previous leader arrived after the target had started | The send carries its commit time, so all attempts get the same answer |
| 14 in 10,000, with the next row and overlapping suspensions | A deadline 0.1 to 0.3 ms early | A resumed node stopped at the lower edge of the agreement, and two such nodes outvoted the third | Step to the wall clock when a peer confirms it |
| | A deadline 60 ms early | A backward wall clock step hid a suspension | A backward step also starts a confirmation |
| 6 in 10,000 | A node never took its leaderships and was never ready | Its wall clock ran 8% fast, so each occasional `getInterval` saw a step and returned null | Readiness tolerates a confirmation in progress |
| 1 in 100,000 | Log stamps 3 s ahead of true time on every node | At a cold start, a reply held back for seconds agreed with a wrong clock, which then counted as synchronized | A new clock needs a narrow agreement |
| 1 in 100,000 | A partition had no leader with one node down | A learner was promoted before it learned that its recovery had ended. Four voters need three, and it could not vote | A follower reports suspect until the end is durable, and promotion waits for that |
| 2 in 100,000 | A client could not reach a healthy partition, for good | A stale hint led to a node without the slot. The client already had the latest map, so it asked that node again | Move to the next replica on such an answer |
| 2 in 100,000 | Acknowledged sends were lost | A node was emptied and rejoined, and then got back only its old store. A record there said that the group's log had not begun, so the replica voted | The record names the incarnation that wrote it, which the log must know |
| 1 in 100,000 | An intact node came back suspect, so a bare majority had no leader | A graceful shutdown just after a split stored the child's index before its log had it | No final checkpoint for a replica whose core has not started |
| 1 in 100,000 | A deadline a millisecond early | A peer's reading from just after its suspension narrowed all later samples of it | Bounds from an interrupted clock are not kept |

The guess was that replication would fail first, but five of the ten bugs were in cluster time. The
last three appeared only when a new fault kind redrew all seeds, after a run of 100,000 without a bug
in the system. One clean run of that size therefore does not show that none is left. Each clock fix
now has a unit test that fails without it. So has the fix of the shutdown, in `SplitTest`, after two
attempts that also passed without the fix.

## Failures that were the simulator's own

Each changed a check or the fault budget after a failure, so each is listed with its reason.

- **Two suspended machines at once** gave deadlines that were seconds early. The budget had counted
  only wall clock errors as a wrong clock. Two nodes that wake together see exactly what they see
  after a step of both wall clocks, which must be ignored. A suspension now counts as the one wrong
  clock until its node has confirmed the time. The review rejected that, and the product
  was fixed later (journal/cluster-time.md).
- **All nodes restarted, one stayed down, and one of the other two had a wrong clock.** No majority of
  clocks agrees, so time rightly does not resume. The healthy phase now corrects the clocks in that
  case. It explained all eight that were traced of 16 seeds in 100,000 that made no progress.
- **An "old" volume snapshot was not older than what an isolated peer knew.** That is the documented
  rollback without a witness, and it did lose acknowledged sends, in about 10 of 10,000 seeds. The
  snapshot is now taken before the first election.
- **The storm's bound counted log indexes**, which the children of a split inherit. It now counts
  applied commands, which also sees repeats within one batch.
- **The audit read a run between the delivery of its last forwarded event and the record of it.** It
  now waits, up to the progress timeout.
- **The determinism check failed on a stack trace** that a failing handler stored in its run. The
  trace included the simulator's caller.
- **A paused leader reported an emptied node as in sync**, so a seed destroyed the second of three
  copies.
- **The comparison of stores included a removed node** whose store was rolled back. It is told to
  stop and is in no group, so it is now skipped.

## Planted bugs

Each was compiled over the production classes and run on seeds from 1. The table gives the first
failing seed at the time.

| Planted bug | Seed | Caught as |
|---|---|---|
| The log is not synced | 7 | No progress |
| A follower acknowledges before its fsync | 7 | P8, a read went backward |
| The leader counts itself before its fsync | 338 | Divergence |
| A suspect replica votes | 38 | Divergence |
| A suspect replica counts toward a commit | 293 | Divergence |
| A rollback that a peer reports is ignored | 38 | P8 |
| Reads skip the leadership check | 50 | P8 |
| No deduplication after the run closes | 1 | P2 |
| No deduplication of run-to-run sends | 114 | P3, an unexplained event |
| The client reports a refusal despite an attempt in doubt | 1 | P3 |
| Timeouts use the local clock | 3 | P6 |
| Deadlines are computed from the earliest bound | 3 | P6 |
| A send does not first expire an overdue wait | 5 | P7 |
| `closeOnTimeout` closes nothing | 2 | P3 |
| A stale worker's commit is accepted | 180 | P4 |
| Only the position check of a commit is removed | none of 2,500 | The task token still refused every stale commit |

The two that mention counting first survived 1,000 seeds. Both need a send accepted by a bare
majority, a fault on one of its members at once, and a takeover by the other majority. Independent
faults rarely line up like that, so one fault in ten is now this sequence. It also moved the
follower's early acknowledgement from seed 300 to seed 7.

## Results

| Commit | Seeds | Failed |
|---|---|---|
| 7ac7564 | 100,002 | 21: four from three bugs above, the rest from the simulator |
| 8547253 | 100,002 | 1: the paused leader in the fault budget |
| 2d89e0e, with a fault that rolls back only the store | 100,002 | 4: three from the old store and the shutdown, and the removed node |
| 933df19 with the changes of 5419fe1 and b3d6ac6 | 100,002 | 1: the retained clock bounds, fixed in 32dc1e5 |
| 32dc1e5 | 100,002 | 0 |
| d1f6521, with the narrower exclusions of the review | 35,000 | 0 |
| e84a1d4, with the wider budget | 12,000 | 2, both from the simulator |
| 1b043e1 and 338aa53 | 16,000 | 0 |
| c0f7321 | 25,000 | 3: the phantom member, and two from the simulator |
| b5cc7c0 | 20,000 | 4, from three bugs in the system |
| 1def252 | 20,000 | 4: two clock bugs, and two from the budget |
| c7ad468 | 20,000 | 0 |
| 3bf0d6d | 100,000 | 1: the error kept from a cold start |
| 3bf0d6d with the fix of 72e1615, same seeds | 100,000 | 0 |
| 9cde89e, until the machine ran out of memory | 68,816 | 2: a learner's refused vote, and a restarted node's slow clock |
| 53a6429, until its tenth failure | 34,584 | 10, all from the first fix of that clock bug |
| 63e72d3 | 100,000 | 0, but it failed the `busy-completion` scenario, which those seeds do not include |
| 83b6980 | 100,000 | 0 |

Each run of 100,002 covers about 2.9 million workflow runs, 13 million sends, 570,000 faults and 12 simulated days, and takes
5 to 6 minutes on three machines of 8 cores.

## Widening the budget

The review below left two exclusions wider than the undetectable faults, and the simulator had no
retention, forced recovery, long steps, zones or large clusters.

- **Data loss on a majority** is allowed when the leaders' state shows a synced copy of every
  committed entry on an undamaged node. Reading the surviving disks would be exact, but would repeat
  the recovery code inside its own test. About one seed in ten has such a loss.
- **A rollback with one witness** is built, not detected. The witness is cut off from the others, so
  it lacks their entries. Then the victim is cut off too, and is rolled back 0.3 s later, when the
  witness knows its position. Half of the witnesses lose power at that moment. Letting rollbacks
  strike freely and excusing those that no node noticed was rejected: it would also excuse a broken
  detection.
- **Long steps.** A handler cannot block on one thread, so it holds its task for seconds and executes
  at the end. The first version held back what the handler posted to the loop. A planted bug showed
  that this delayed nothing, because the worker collects decisions in every turn.
- **Stages of a split or move** last about a millisecond, so random crashes rarely hit one. The
  schedule polls for a drawn stage, and `SimulationTest` demands a crash in each of the 11.
- **Forced recovery** promises nothing in general. The scenario destroys two replicas only while the
  third has every entry, so that the ordinary checks apply.

| Rate | Symptom | Cause | Fix |
|---|---|---|---|
| 2 in the first 30 `lost-majority` seeds | Every run of a recovered partition was lost | Inspecting a dead node takes 4 s. Meanwhile an earlier `recover` and a pending split finished. Against the new map the survivor's old answer looked outdated, so the second command created an empty partition | The command is refused if the partition changed during the inspection |
| 1 in 3,000 | A wait changed its outcome | Two nodes were restored from before a move, and the removed third replica had not learned of its removal. That is undetectable fault 3, reached for the first time | The budget excludes it |
| 1 in 12,000 | A storm without faults took 1,032 commands, against a bound of 800 | The check summed the commands that nodes executed, and followers execute around a split. The log had 324 | It now sums proposed commands over all processes, in seeds with faults too |
| 1 in 25,000 | After a power loss, two of three nodes had no cluster time | A node was removed 0.4 s after it joined, and a repeat of its application added it again under a new ID in the same round. The phantom member raised the majority of clocks to three | Applications of current members were dropped first. That missed one delayed beyond the removal, so the controller now [checks its age](cluster-formation.md#what-was-wrong-at-first) |
| 1 in 25,000 | A step's result changed | The budget took a deposed leader for the surviving copy, because it skipped the terms of the nodes that it was about to empty | It compares all terms |
| 1 in 25,000 | No progress | A write failed just before a full disk was freed, the node stopped 2 us into the healthy phase, and nothing restarted it | The end of the fault restarts it |
| 1 in 20,000 | Log stamps 3 s ahead of true time | An isolated node's wall clock stepped back and was corrected. It kept the correction as a possible suspension, and a peer that restarted with a clock 3 s fast seemed to confirm it | A wall clock that returns to the steady clock clears that lag |
| 2 in 20,000 | Timeouts 5.2 and 5.3 s late | A leader was deposed during a snapshot transfer and elected again. The receiver, which the majority needed, waited 5 s for the abandoned transfer | It gives up when the term changes |
| 1 in 20,000 | A group stayed without a leader | The survivors had logged the promotion of a lost learner, so they were two of four voters. The scenario's operator did not ask for a recovery, and `recover` would have counted two of three and refused | Both now cover a pending promotion |
| 1 in 20,000 | A run expired 143 ms early | Two nodes started cold, one of them 0.3 s fast. The other was suspended, took the fast one's time, and together they outvoted the third | A resumed node goes no further than its own wall clock, if the two agree within the skew |
| 1 in 20,000 | A deadline moved by 119 ms with one wrong clock | A reply held back by a partition widened the peer's wall clock bounds, but not its steady clock bounds, which looked like a possible lag | Both keep the bounds of a faster reply |
| 2 in 20,000 | Acknowledged sends were lost in a rollback | The witness lost power while a slow write from an earlier fault still stalled its disk, so it had stored no position. That is a rollback without a witness | The witness keeps its power in that case, and docs/internals/replication.md now adds the write time to its bound, which widens that assumption |
| 1 in 100,000 | Log stamps 0.3 s ahead of true time | A node started cold with a clock 0.3 s fast, and its steady clock kept the error after the correction. It then confirmed an equal step of the other node's wall clock | Only a peer whose two clocks agree confirms a catch-up |
| 1 in 100,000 | A partition had no leader with one node down | A leader sent a learner's promotion to one voter, lost it in a power loss, and was elected again. Its new term reached only the learner. That voter needed three votes of four, and the learner refused its older log but never campaigned | A learner that refuses an outdated candidate [campaigns itself](consensus-implementation.md), and hands over after its first commit |

The two disk combinations lost no data outside the undetectable faults. Planted bugs show that the new parts can fail:

| Planted bug | Scenario, first failing seed | Caught as |
|---|---|---|
| A catch-up does not move deadlines | `mixed`, 442 | P6 |
| Dead letters do not keep a run | `retention`, within 3 | P3 |
| A purge leaves the input and spilled events | `retention`, within 3 | Keys remain |
| A rollback that a peer reports is ignored | `race`, 17 | P4 |

## Not covered

Backup and restore, clusters above 26 nodes, a second state machine version, and handlers on blocking
threads with their cache.

## Independent review

A model that wrote neither the simulator nor these changes reviewed them. The storm's old bound
predates the first commit, so only its replacement could be read.

| Change | Was the test wrong? | Was the replacement as strict? |
|---|---|---|
| A suspension counts as the wrong clock | **No.** Every wall clock was right, so docs/guarantees.md promised P6, and the product broke it. | No: it hides a limit of the product, which docs/guarantees.md now states. Widening the interval would make such timeouts late instead of early, but a 500 ms timeout could then take the 15 minutes of the quarantine. |
| Clocks are corrected at heal | Yes. Two restarted nodes that disagree cannot tell which is right. The assumption is now in docs/guarantees.md. | No. It applied whenever no node was ready, also with three right clocks of five, and always before the final power loss. It now also needs that no initial member has run throughout and that the right clocks which are up are no majority. |
| The old snapshot predates the first election | Yes. The loss was undetectable fault 2: that disk looks like an intact one, which must vote for P7. | Weaker: any peer is a witness of so old a snapshot. Recent snapshots are injected only while all witnesses answer, so a recent one with some witnesses cut off is not simulated. |
| The storm counts commands | Yes. Children inherit indexes. | No. The count is per process and followers do not normally execute, so each node saw only its share, and the power loss erased the leader's. Fault-free seeds now bound the sum, and the others also check before the power loss. With faults the bound is still per node. |
| The audit waits for the record of a forward | Yes. The two partitions commit separately. | Yes. An event that stays unread fails the seed at the timeout. |
| No stack trace in the failure | Yes. The trace was an input from outside the seed. | Yes. |
| Paused leaders do not release the data loss budget | Yes. The budget allowed a second loss before the refill, against its own rule. | Yes. |
| Removed nodes are not compared | Yes. Such a node is in no group. | No. It skipped any node absent from its own map. Now the seed must also have requested the removal. |
| The final reads are limited to 128 at once | Yes. A node admits 4,096 reads, and the audit sent 5,000. | Yes. Every run is read, under the same timeout, and a refusal still fails. |

The budget also kept every corrupt file apart from all other faults, although only damage together
with a power loss is undetectable. A new fault kind corrupts a file after a kill and overlaps freely,
and clock and worker faults may now overlap a rollback. With these changes 2,000 seeds passed, and
then 400 storm seeds with the stricter bound. Two exclusions remained wider than the undetectable
faults, until the section above.

To measure the first row, a temporary build allowed frequent overlapping suspensions and no wrong wall
clock. Three of roughly the first 300 seeds broke P6, with deadlines 0.08 to 4.6 s early. Without the
checks of P6 and P7, all of 400 seeds passed, so no other promise was seen to break.

A second review covered the restored suspensions. It accepted the tolerance for seeds in which
cluster time may lag, and the exclusion of a suspension that a backward step cancels. It rejected
that tolerance for one machine with both a suspension and a wrong wall clock, which had passed without
it. That case now gets the tolerance only if a peer has restarted. The same model accepted each
later change to a check or the budget, after asking for a lower bound on the storm's command count.
