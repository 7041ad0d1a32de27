# Recovery rule: deciding that a disk has lost data

## Problem

Raft assumes that a replica remembers its votes and acknowledged entries. With leader A and follower
B holding an entry that C lacks, A dies and B returns from an old disk; B and C then elect a leader
without the entry. Treating every restart as a loss would prevent that, but P7 requires progress
when two of three nodes die and one returns intact. B has to tell the two situations apart.

The Raft core handles a replica once it is marked suspect. This entry is about the marking.

## Options

None of these is a matter of speed, so they were compared by the faults that they miss.

| Option | Misses | Used |
|---|---|---|
| A missing replica is suspect | Every rollback | Yes |
| Checksums, and a log that must continue from the store | Rollbacks of the whole directory | Yes |
| File identity (inode, birth time) | Volume and VM images | Yes |
| The leader's match index in heartbeats | Everything, once that leader is dead | Yes, in the core |
| Peers remember a restart counter and a WAL position | A rolled-back node reuses the counter, and its position soon passes the lost one | No |
| Peers remember a random incarnation ID and a position | Rollbacks that no reachable peer has seen | Yes |
| The controller remembers them too | The same, but with more witnesses | No |
| Every restart waits for all replicas | Nothing, but violates P7 | No |

The controller is not a witness because it is off the data path and hears from a node far less often
than the node's co-voters do. In a cluster of three it adds no node, and in a larger one the members
of the node's other groups are additional witnesses. It would help when all of those are unreachable
as well.

[Rebooted disks](rebooted-disks.md) later added marks outside the cluster's volumes. What remains is listed in `docs/internals/replication.md`. The rollback without a witness cannot be removed:
to B and C it is identical to an intact restart in which the lost writes never happened.

## Details that turned out to matter

- **Evidence must outlive restarts.** If a peer stored whatever mark arrived last, the rolled-back
  node's first message would overwrite the evidence. A peer accepts a new incarnation only after that
  incarnation has echoed the old mark, and the node echoes it only after its suspect flags are
  synced. The same handshake drops delayed acknowledgements of the old incarnation.
- **Old evidence must expire.** A peer that was down during a repair returns with a mark from before
  it. That would make a healthy node suspect again, possibly when it is needed for a majority. Marks
  therefore carry a generation, and a repair raises the node's generation above the lost one.
- **Marks must not feed each other.** Storing a peer's mark writes to the WAL. Only batches with group
  records advance the published position, so an idle cluster does not write.
- **The first answer is not enough.** The first version handled a peer's messages once that peer's
  mark had been checked. A peer that missed the lost writes could finish an election before a witness
  answered. A restarted node now waits up to four ticks for all co-voters, at a cost of 0.4 s when one
  is dead. The test for this then failed for a second reason: a witness's single reply was lost and
  nothing asked again. The mark is now repeated on each tick of the wait.
- **Splits recreate groups.** A rolled-back parent recovers, applies an old split again, and would
  create the child as new and trusted, although the node had voted in it. The parent records its last
  index at the end of its recovery, and any split up to that index yields a suspect child.
- **A missed split is not a loss.** A follower that receives a snapshot of the parent never applies
  the split, so the child arrives as a missing replica. As a suspect it could not form a majority
  with the one other survivor. The parent therefore records the slots that it held while intact, and
  an unknown group inside them starts as trusted.
- **Installing a snapshot is not a loss either.** The replica keeps its hard state and the end of its
  log, so it can vote after a crash in the middle.
- **Destroyed replicas must stay silent.** Suspect replicas can elect unanimously, so a stale member
  could win with the votes of emptied ones. A destroyed replica keeps the configuration version that
  removed it and ignores candidates and leaders from before it.
- **Bootstrap can be repeated.** A backup from before the first groups were created makes the node
  bootstrap them again. Found by reading the caller, not by a test. A node that has ever detected a
  loss now bootstraps as suspect.

## Planted bugs

Each was a one-line change, run against the module's tests with 25 random seeds.

| Change | Scripted tests that failed | Random seeds that failed |
|---|---|---|
| A missing replica is trusted | 2 | 1 |
| A copied directory is ignored | 2 | 0 |
| Peers' marks are ignored | 4 | 0 |
| Peers' marks are not stored | 2 | 0 |
| A mark is replaced without the handshake | 3 | 0 |
| No wait for witnesses | 1 | 0 |
| Old evidence does not expire | 1 | 0 |
| A split never yields a suspect child | 1 | 0 |
| A missed split yields a suspect child | 1 | 0 |
| A destroyed replica answers stale candidates | 1 | 0 |
| Acknowledgement before the sync | 2 | 8 |
| A read without confirmation | 1 | 2 |

Random faults rarely produce the three-step sequence that exposes a rollback, so passing seeds say
little about this rule. The scripted tests are the evidence.

## A voter that missed a move

`reconfiguration` seed 205238 at aba99aa lost acknowledged commands. A group moved from nodes 1, 2 and 3 to
2, 3 and 4 while node 2 was isolated. Node 1 was then emptied and node 3 restored from an old volume. Both
granted their votes to node 2, which won unanimously in the old configuration, although node 4 had everything.

Delaying the votes of suspect replicas would help only while node 4 is reachable. A healthy voter now leaves
only when all remaining voters are in sync, and so know the new one (ef42cd6). The cost is that a drain waits
for a node that is down. A failed voter is still removed at once, because it would raise the quorum.
