# A restored founder that has admitted a node stops an intact member

Found by an independent tester, a model, at 7e28daf0.

Status: open

**Promise.** STORE-1, MEMBER-4, and "a node that already leads alone when such a member reaches it exits" (docs/replication.md).

**How it showed.** A one-node cluster has a volume snapshot, and grows to three nodes. All stop. The first is restored, and
[elects itself](bug-new-restored-founder-elects-itself.md). A new node joins it and gets ID 2. When the two intact nodes start, the real
node 2 exits with status 70 as a supposed copy, and node 3 answers 503. The restored node goes on, and answers 404 for an acknowledged run.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/restored-founder-fences-member.py
```

It showed in 2 of 2 runs. Without the new node (`CONTROL=1`), the restored node exits and the other two serve.

**Cause.** `HelloVerifier` dials the address that its own map has for the sender's ID, and fences the sender if another process
with that ID answers. The check for a superseded founder ends once its map has two nodes.

**Failed attempt.** Only a sender that advertises the listed address was fenced. The script then passed, although the restored node
still served. But `ConnectionMessengerTest.fencesACopyOfARunningNodeOfAnyRelease` failed, so the change was reverted. Nobody has
checked whether that test's copy is realistic.

**Test.** Both `RestoredFounderTest.founderThatAdmittedANode*` are expected to fail.
