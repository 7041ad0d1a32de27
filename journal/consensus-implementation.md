# Choice of consensus implementation

## Problem

A node hosts tens of Raft groups on one or two cores, with one write-ahead log and one event loop.
It must run in a single-threaded simulator. A replica that returns with an empty or rolled-back disk
must not count toward a majority, while one with an intact disk must count at once.

Measurements made before the project began ruled out SOFAJRaft 1.4.1 and Ratis 3.3.1. With 48 groups
at 10,000 entries/s they took 544-588 µs of CPU per entry, against 127-136 µs for a bare shared-log
pipeline. Both also let an empty replica vote, and neither runs on a virtual clock. MicroRaft had
not been measured. The rule was to adopt it if it could share a log, stream snapshots and follow the
recovery rule, within 1.5 times the cost of the bare pipeline.

The order of work was not the intended one: the own core was written first, because the replication
host was waiting for an interface, and the MicroRaft trial followed ten minutes later.

## MicroRaft 0.9 against the own core

One throwaway harness drove both: one thread, 48 groups of three replicas, 300-byte entries, an
in-memory queue as the network, no serialization, a store that only counts sync requests. Each round
proposes a batch to every group and runs until no message is left. 3 million entries of warm-up, then
3 million measured; process CPU, summed over the three replicas; JDK 25 on two cores of a shared
machine; three alternating runs. The harness is not in the repository, since it is no candidate
design.

| Entries per group and round | Core | CPU µs per entry | Messages per entry | Syncs per round |
|---|---|---|---|---|
| 1 | MicroRaft | 1.11, 1.20, 1.10 | 8 | 144 |
| 1 | own | 0.64, 0.89, 1.42 | 4 | 6 |
| 16 | MicroRaft | 0.41, 0.39, 0.90 | 0.75 | 241 |
| 16 | own | 0.19, 0.17, 0.33 | 0.25 | 6 |

The guess that MicroRaft would lose on CPU was wrong in any sense that matters. Both cost about a
microsecond, the runs overlap, and it did run on one thread with an injected executor and clock. It
loses on the other three conditions, as read in its source:

| Condition | MicroRaft 0.9 |
|---|---|
| Shared log | `RaftStore.flush()` blocks, and `AppendEntriesRequestHandler` calls it inline. On one loop that is one fsync per group and batch: 144 against 6 in the table, at 0.2-0.5 ms each. A thread per group would share the fsync, but gives up the single loop. |
| Streamed snapshots | `takeSnapshot` emits all chunks in one call, and `installSnapshot` takes a `List` of them. A partition can hold gigabytes. The log is a ring buffer on the heap. |
| Recovery rule | `VoteRequestHandler` has no state in which a replica abstains, so an emptied replica votes. |

Each of these needs a fork of its central classes. The own core is about 1,600 lines.

## Decisions inside the core

**Ticks instead of a clock.** A process that was paused for a minute sees one tick, not an expired
election timeout, so it does not campaign before it has read its sockets.

**Leaving suspect mode.** The first idea was a round of heartbeats: a leader that a majority confirms
without the suspect replica may readmit it. That is unsafe with five voters. C votes for candidate B
and loses its disk. The old leader A is confirmed by D and E, and readmits C. D then votes for B,
which wins with C's forgotten vote, while A still commits with C and E. So the leader commits a new
entry instead. D holds that entry and B does not, so D refuses B
(`RecoveryTest.forgottenVoteCannotCompleteAnElection`). The same entry separates acknowledgements
sent before the loss from those sent after it.

**A suspect majority.** "Rejoin once every replica has answered" needed no second protocol. A suspect
replica answers vote requests with a flag, and its grant counts only if all voters grant. The winner
then has the most complete log that is left.

**Heartbeats carry the match index.** A follower whose log is shorter than what it acknowledged
marks itself suspect, at no cost in messages.

**Slow disks.** With an fsync of seconds, a textbook candidate times out before its voters can
answer, and no election ever ends. The election timer stops while a vote is being synced, and a
candidate still counts late votes during its next pre-vote.

**Vote requests wait for the candidate's own sync.** Sending them in parallel would save one fsync
per election. But the request could then advertise entries that a crash loses, and a grant for that
longer log could elect the restarted candidate.

**A removed voter may campaign until its removal commits.** Otherwise {A, B, C, D} is stuck when A
dies after sending only to C the entry that removes C: C has the longest log and refuses B and D.

**A learner campaigns after it refuses an outdated candidate.** A leads {A, B, C} and sends the
promotion of learner D only to C. A loses that entry in a power loss, is elected again by B, reaches
only D and dies. C now needs D's vote, D has the later term and refuses, and C refuses B's shorter
log. So D campaigns, commits one entry and hands over to a voter. This is as safe as any election:
D's own vote does not count, and a majority of the voters in its latest membership must find its log
at least as up to date as theirs. Letting C fall back to the committed membership was rejected,
because C cannot tell a discarded promotion from one that was committed without its knowledge.

## Evidence

`RandomizedSafetyTest` passed 10,000 seeds of 8,000 steps on its first run, which made it necessary
to check that it can fail. Four planted bugs:

| Planted bug | Randomized test, 1,000 seeds | Scripted tests |
|---|---|---|
| A suspect replica's vote counts | seed 14 | 2 failed |
| Replies do not wait for the sync | seed 74 | 2 failed |
| Reads are confirmed before the leader's first commit | seed 0 | none |
| An entry of an earlier term commits by counting replicas | not caught | 1 failed |
