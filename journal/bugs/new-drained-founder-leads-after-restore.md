# A drained founder that is restored serves beside its healthy cluster

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

**Promise.** P1, P8 and STORE-4. The node's seeds and map name all peers, they are up, and no link is cut.

**How it showed.** The first node has a volume snapshot from just after three more nodes joined. It is drained later, and then
restored. It elected itself and served as a second cluster, still 20 s later. Under load, the cluster lacked 1,113 of the 1,113 sends
that it acknowledged, and it answered 404 for an earlier run.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/drained-founder-leads-after-restore.py
```

It showed in 3 of 3 runs, at the 4th, 6th and 6th restore. With a snapshot from after the growth (`CONTROL=1`), 20 restores passed.

**Cause.** `PeerProbe` passes every peer whose ID the restored map has assigned. No group contacts a drained node, so it learns of the
newer map only if one of its first reports goes to another node, which `ReportRoute` picks at random. After 3 s it is its own controller.

**Fix.** The answer to `identify` has the map version, and the probe does not pass a peer that has a newer map. The node's reports
fetch that map, and it destroys the replicas that have moved.

**Test.** `RestoredFounderTest.drainedFounderWaitsForTheNewerMapOfItsPeers` failed before.

**Cost.** One field in the answer. A peer of an earlier release does not send it, and passes as before.

## Peers that reach only the founder

A tester's lead, which a developer, a model, reproduced in the simulator and not on real processes. Only a group's leader confirms a
removal. While the peers had none, the drained founder got their map, kept its replicas, passed the probe and led.

**Fix.** The probe does not pass while the node is the only voter of a group in which the map does not involve it.

**Test.** The drained case of `RestoredFounderTest.founderDoesNotLeadIfItsPeersReachOnlyIt` failed before. A founder that is not
drained never led, because it gets the peers' vote requests.

**Cost.** From reading, a survivor of `recover` that the map does not list yet needs `mailrun confirm-disk` if it reboots at that
moment without a witness directory.
