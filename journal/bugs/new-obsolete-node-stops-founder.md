# One obsolete node stops the founder of a healthy cluster, and then the cluster

Found by an independent tester, a model, at 8bd70fb2. It is a regression of b647f834.

Status: fixed

**Promise.** STORE-1, MEMBER-4, MEMBER-9.

**How it showed.** A one-node cluster has a volume snapshot, and grows to three nodes. All three fail. The operator restores the
snapshot and adds two new nodes, and that cluster is healthy. One old node, which is no majority of anything, then starts again.

1. The founder exits with status 70, and refuses every later start on its intact directory. The obsolete node keeps running.
2. The operator starts the founder with an empty directory, as its message demands, and with its unchanged seeds (itself). In 2 of 5
   runs the obsolete node admitted it. The founder then fenced a healthy member, and both remaining nodes answered 503.
   With the new nodes among its seeds it rejoined the right nodes in 3 of 3 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/obsolete-node-stops-founder.py
```

Step 1 showed in 7 of 7 runs. With `CONTROL=1` the script passes. So it does before b647f834, where only the obsolete node exits.

`SCENARIO=undo` stops a directory that was never restored (1 of 1; it passes before b647f834). The founder merely rebooted before it grew. A
mistaken restore admits one node, and the operator puts the intact volume back. That node then stops the intact founder for good.

**Cause.** `has_grown_unverified` is set by any reboot before the growth, and is never cleared. `HelloVerifier.checkSupersession` then
yields to any one sender with a replica, even if this node has a live majority without its own vote, and the sender has none.
In step 2, `Joiner.addMemberAddress` takes whichever history contacts it first.

**Fix.** The answer to `identify` states whether a controller has confirmed the sender's map. A founder that has admitted nodes yields only
to such a sender, and merely refuses the others.

**Test.** `RestoredFounderTest.obsoleteNodeWithoutAMajorityDoesNotStopTheFounder` failed without the fix.

**Cost.** After a mistaken restore, the founder serves on while the other members have no majority without it. It cannot tell that from this case.
