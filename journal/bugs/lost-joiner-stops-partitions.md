# A new node that is lost while the cluster grows stops partitions

A lead of an earlier review, reproduced by a developer, a model. Promises: P7 and MEMBER-5.

Status: fixed for nodes that join together

**How it showed.** Two nodes join a one-node cluster, and one is killed once it is a replica. On ea95f00, 8 of 40 sends failed
25 s later, although two of three nodes were up.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/lost-joiner-stops-partitions.py
```

**Cause.** Each group grew to two voters, and to three only in a later move. Two voters need each other. A move to a dead new
member also never ended if no other node could replace it, so the cluster did not settle even after `recover`.

**Fix.** With three serving nodes, a group of one gets two learners, and one entry promotes both. The new voters are a quorum without
the old one, so it syncs that entry before it sends it: the entry is then committed under the old membership. A growing group drops a
dead new member that has no replacement, and a stalled one for which another waits.

**A cluster of two nodes** still needs both. The survivor cannot tell a dead peer from one that is cut off, and with one voter, the first
node's loss would lose acknowledged sends. `recover` loses nothing there, as every entry is on both.

**Test.** `LostJoinerTest`, whose tests of three nodes and of the recovery failed before, and
`MembershipChangeTest.onlyVoterSyncsBeforeItSendsTwoPromotions`. The script exits with 0.

**Cost.** The first node sends two snapshots at a time, and a group has one voter until both have arrived.
