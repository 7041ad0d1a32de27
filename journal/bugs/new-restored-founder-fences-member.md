# A restored founder that has admitted a node stops an intact member

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

**Promise.** STORE-1, MEMBER-4, and "a node that already leads alone when such a member reaches it exits" (docs/replication.md).

**How it showed.** A one-node cluster has a volume snapshot, and grows to three nodes. All stop. The first is restored, and
[elects itself](new-restored-founder-elects-itself.md). A new node joins it and gets ID 2. When the two intact nodes start, the real
node 2 exits with status 70 as a supposed copy, and node 3 answers 503. The restored node goes on, and answers 404 for an acknowledged run.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/restored-founder-fences-member.py
```

It showed in 2 of 2 runs. Without the new node (`CONTROL=1`), the restored node exits and the other two serve.

**Cause.** `HelloVerifier` dials the address that its own map has for the sender's ID, and fences the sender if another process
with that ID answers. The check for a superseded founder ends once its map has two nodes.

**Failed attempt.** Only a sender that advertises the listed address was fenced. The script then passed, although the restored node
still served. But `ConnectionMessengerTest.fencesACopyOfARunningNodeOfAnyRelease` failed, so the change was reverted.
That test's copy states its own address, which only a copy that runs 0.1.0 can. But the fence is needed for another sender with an
unlisted address: the node that the restored founder admitted, once the founder is emptied and back in the cluster.

**Fix.** A node records in `membership` that its map grew from one node on a disk that may be restored. Such a node fences no sender
that states another address than the map has. It dials the stated address and asks for the map. If the sender is there, holds
replicas, and the two maps have no other node in common, the node exits like a founder that leads alone.

**Test.** Both `RestoredFounderTest.founderThatAdmittedANode*` and `emptiedFounderFencesTheNodeThatItAdmitted` failed before.
The script exits with 0, and the restored node with 70.

**Cost.** One field each in `membership`, in `identify` and in its answer. The rule cannot tell which of the two histories the
operator wants. From reading, the nodes that the founder admitted run until the emptied founder fences them, and two of them are a majority.

**Later change.** If the cluster had removed its node 2, the founder's map equalled an obsolete one, and it only refused the members.
[Growth tokens](new-admitted-node-replaces-map.md) have replaced the search for a common node, and stop it then too.
