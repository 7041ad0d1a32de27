# One holder for each identity

## Problem

Raft assumes that a node ID is one process with one disk. Operators copy disks, restore files and repeat
commands. Each row is one run on real processes on one machine, under about 80 starts a second in the first:

| Situation | 7311692 | Now |
|---|---|---|
| Three directories are copied twice and started, at new addresses and with unchanged settings | A production node halted, and reads got no answer afterwards | All six copies exit. 2,113 of 2,113 starts are acknowledged and read back |
| `rsync -a` restores a node whose only witness is down | An acknowledged run answered 404 | No answer until the witness returns; then 20 of 20 |
| Two `cluster recover 0` at once, on six nodes without their controllers | Both executed | One executes, and the other finds a majority |

From reading, a restart after a failed fsync also trusted pages that Linux had marked clean. That one is
reproduced only on `MemoryDisk`.

## Copies

Whatever is on a disk can be copied, so only the address tells a copy from its original. A node keeps its
address for life, and a receiver dials that address and compares a random process ID.

| Option | Result |
|---|---|
| Accept the hello if the address is silent | Rejected: the original may be cut off. Planted, it fails `copied-nodes` at its seed 10 |
| Refuse a copy, and let it run | Not built. It would still forward its HTTP requests and its outbox to production, so it halts |
| Refuse every node that the map lacks | Not built. A node that missed a join could never meet the rest of its majority while the controllers are down. Such a node is dialed at the address that it states, unless the receiver's map is current |
| A new peer protocol version | Not needed. 7311692 answers an unknown seed request with its cluster ID, and has process ID 0 in both messages. An upgrade under load, with one rollback, kept 3,459 of 3,459 acknowledged starts and made no node suspect |

Dialing back doubles the handshakes of a cold node, inside the 0.4 s that it waited for a witness of a
rollback. That wait now starts with the first answer.

`mailrun fork` rewrites only the two membership files. The controller's log still holds the old map, and may be
ahead of them. Rewriting that log needs the store and the WAL; outranking it would drop a split that a partition
has already executed. So a node translates every map of another cluster ID, and the controller commits the result.
A wrong guess: that nothing needed a changed address. `mailrun dev` resumes on other ports, and now forks for that.

## Recovery

The argument is at the top of `ControllerRecovery`. What the first design missed:

- **Bans belong in the map too.** A node that joins later would otherwise dial the lost controllers, and an
  emptied lost node would get its banned ID back.
- **Partitions need bans as well.** Their lost replicas are a second majority.
- **A fixed coordinator may be a former controller,** whose old log forbade creating the group. The new group
  starts at a higher term and index.
- **Dry runs must not queue.** When they did, they starved the real command for 50 s in one of 600 seeds.
- **The commit index is volatile,** so overlapping commands could choose two survivors. The last term and
  index are not. This came from reading.

## Restored files

The plan was a static `lock` and a new `counter` file. Making `lock` the counter, with the ctime of `format` in
it, needs no new file and leaves `format` as 7311692 reads it. A timestamp in the file, compared with its mtime,
was not built: a power loss can separate the two, and would make every node suspect. Of `cp -a`, `cp -R`, `tar` and
rsync's replacement, the old check caught only `tar`.

## Reverted fixes

The first seed of the default rotation, then 49 long, that fails with one fix switched off:

| Switched off | Scenario | Seed | Finding |
|---|---|---|---|
| Dial back | `copied-nodes` | 132 | A copy is accepted |
| Translation of the controller's log | `fork` | 525 | The fork fires a held timeout |
| One coordinator | `lost-controllers` | 87 | Two controllers |
| Bans | `lost-controllers` | 136 | A started run is not found |
| Times of `lock` and `format` | `restored-files` | 36 | A started run is not found |
| Rewriting the WAL's end | `failed-syncs` | 135 | The history check fails |

Two scenarios first missed their fault. Commands at random times never overlapped within the few milliseconds
that matter (0 of 200 seeds), so they now start on several nodes at once. One failed sync was not found in 3,000
seeds of the rotation, so a seed now has five.

## Client ports

Forwarded requests and outbox deliveries use client ports, which did not dial back. When each copy submitted a
start, production executed it in 10 of the first 29 `copied-nodes` seeds. A node now sends its peer hello there too,
and 600 seeds pass. That costs one more short connection for each forwarding connection. Requiring an open peer
connection instead was not built: nodes without a common partition need none.

## Two forks with one name

A rehearsal and the real move used the same name, and so the same cluster ID. When the directories were replaced
one at a time on real processes, the first new node followed a leader of the rehearsal and halted on a divergent
log. The first 13 `fork` seeds did the same.

Copies share no random value from which to derive a distinct ID. A generated ID on the command line would be
reused like the name. So each forked directory gets its own random token, the controller records it, and a hello
carries both ends' tokens. The token is outside the forked map, because equal map versions must have equal contents.
300 seeds pass, and the real move keeps the last 200 sends and nothing from the rehearsal.

## Copies taken across a move

The copies of nodes 1 to 3 predated a move to node 4, whose later copy had committed entries beyond the fork's
leader. Node 4 halted when that leader added it: in 4 of 1,000 `fork` seeds with up to 2 s between copies.
Only voters take part in the unanimous election, so a learner whose log was suspect at its start now discards
it and takes a snapshot. A leader needs nothing from a learner. Those 1,000 seeds pass.

That was incomplete. Two of 100,000 seeds of the rotation stalled, because a node whose copy followed its removal had the
longest log, no state, and refused its vote. `fork-across-moves` takes copies up to 3 s apart, or on both
sides of a drain of three nodes. Of its first 500 seeds, 15 stalled, 3 elected two leaders and 2 lost a run.

| Option | Result |
|---|---|
| Refuse copies whose placements differ | Not built. Snapshots taken during an automatic move would be useless after a disaster, and the stored map lags the logs |
| Force a recovery of the newest copy | Not built. Two children of one split can tie on outdated answers, so it needs a coordinator |
| Only the longest log of all nodes campaigns, and non-voters are emptied | 3 of 1,000 seeds stalled: one half of a split was in no copy |
| **The same, and the parent splits again in that case** | 7,000 seeds pass, 500 of them with the drain of three |

The argument is at the top of `ForkElections`. The cost is that a fork waits for all live nodes, where
each partition waited for its replicas, and that each node connects to every other once.

## A fork that is disturbed while it resumes

A review added partitions, power losses and a slow node to the first seconds of `fork-across-moves`.

| Fault | How it showed | Fix |
|---|---|---|
| A copy had a split that no stored map had, because maps are written at most once a second. The fork gave the group ID to another split | A node halted in 1 of 6,000 seeds | Such a map is written at once, and the poll spreads the newest map |
| A node compared its current replicas with answers from before a split, and chose to discard a valid half | In traces of 3 seeds. No seed lost data, which needs all replicas to do so | It judges its own answer in that poll |
| The parent split again before another node had discarded the old upper half, which then joined the new one | In no seed as it was. With the discard delayed by 8 s, in 4 of 6,000 | The parent waits |

Five real nodes were copied over 7 s of a drain, under sends. Three forks of those copies were started: without
one controller's copy, with three rounds of `kill -9` around the resumption, and with both. Each answered `duplicate`
for all 200 sends from before the first copy, within 3 s of the last node's start, and finished the drain.

Each poll at first restarted the campaign of every candidate that had voted for itself. Two with equal logs
then split the unanimous vote for up to 60 terms, and in 2 of 100,000 seeds a second fork arrived before the
controller had recorded the tokens. A replica now campaigns early only when it becomes electable.

## Remaining gaps

- If every former replica of a partition was copied after it left, and every later one before it joined, no
  copy has the partition. It stays unavailable.
- [Forks and unforked copies](bugs/forks-and-copies.md) has the other gaps of copies.
- Nodes that are named as lost, and that [nothing reaches](bugs/replication-05-cut-off-nodes.md), are a second cluster until a ban arrives.
- A restore of a backup from the last second of a process can leave `lock` unchanged.
