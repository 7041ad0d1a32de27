# An open connection to a seed keeps a client on a diverged map

Found by an independent tester, a model, at 161c8b2a. It is a regression of d8e2c47c.

Status: fixed

**Promise.** CLIENT-1, WAIT-9, and "a client or worker keeps its side's map until most of its seeds belong to the other" (docs/replication.md).

**How it showed.** A one-node cluster grows to three nodes, and a gateway and a worker have the founder as their only seed. All nodes are lost.
The operator restores the founder's one-node snapshot, and adds the two emptied nodes at their addresses. Both refuse the worker with
"The node belongs to another cluster", report `no_workers`, and transfer all leaderships to the founder. When the founder is then killed,
the other two serve, but the gateway answers 503 to 12 of 12 sends, and 0 of 12 runs that were started on a node complete in 15 s.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/open-connection-keeps-diverged-map.py
```

It showed in 2 of 2 runs. It passes with `SEED_COUNT=3`, and on a build from before d8e2c47c, in one run each.

**Cause.** `ClientSession` compares the tokens only in the hello. The client reconnects while the founder is alone, so the maps have not diverged yet.
After the growth the founder sends its map only if the version is above the client's, which is from the longer history. The client therefore never
sees the other token, and never counts that seed for the other side. From reading, two seeds fail too, because the founder's open connection leaves no majority.

**Fix.** After each change of its map, a node closes the sessions whose hello has diverged from it. The next hello gets `other_cluster`.

**Test.** `ClientSessionTest.sessionEndsOnceTheMapDivergesFromItsHello` failed without the fix.
