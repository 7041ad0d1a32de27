# A node that a restored founder admitted replaces the map of the intact cluster

Found by an independent tester, a model, at 8bd70fb2. The build before b647f834 has it too.

Status: fixed. The switch to version 4 gives a map of an earlier release a growth token. See [old binaries](../old-binaries.md). The expected failures that this note names are gone.

**Promise.** P1, P2, P8, MEMBER-4. The manual says to stop and empty the admitted nodes, and
[the fix](new-restored-founder-fences-member.md) expects that the emptied founder fences any that remain.

**How it showed.** A one-node cluster has a volume snapshot, and grows to three nodes. All stop. The founder is restored and admits three
nodes. The operator stops those four, and starts the emptied founder with the intact nodes, which settle with all runs. The admitted node 4
then starts again. It is refused, but not fenced. After plain restarts of the founder, the intact nodes have node 4's map,
with 4 partitions instead of 3. Acknowledged runs got 404 or 503 on the founder in two runs, and 503 on all three nodes in the third.
In one, the founder accepted a duplicate send as sequence 1 of a new run.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/admitted-node-replaces-map.py
```

It showed in 3 of 3 runs, and in 1 of 1 before b647f834. It passes with `CONTROL=1`, and without the restarts.

**Cause.** Only a sender whose ID the map lists can be fenced. `KnownPeers.mayBeAssigned` accepts any higher ID while the map is not current, as after each
start, and the dial back goes to the address that the sender states. Both histories have one cluster ID, so `MapHistory.apply` takes the map with the higher
version, and replication messages pass too. From reading, the ID of a removed node needs no restart.

**Fix.** Each growth from one node adds a random token to the map, under the first node ID that it assigns. Two maps have diverged if
both have assigned an ID and its tokens differ, or only one has a token. The tester proposed one token that each growth replaces, but that
would refuse a client that missed a second growth. The leader draws the token and proposes the finished map, and both earlier releases retain unknown
fields, so controller replicas stay equal.

Peers, clients and workers state their tokens in the hello. A node refuses a diverged peer, and fences it only if its own map is current and another
process answers for that ID. A diverged client gets `other_cluster`, so it changes sides only once most of its seeds have.

The tokens replace `hasCommonPeer` and the map in the answer to `identify`. `has_grown_unverified` stays: the tokens show that two maps differ,
but not which one yields. Without it, two admitted nodes would stop the emptied founder.

**Test.** `RestoredFounderTest.admittedNodeWithAnUnassignedIdDoesNotReplaceTheMap`, `founderThatReusedTheIdOfARemovedNodeStops` and
`ClusterClientTest.adoptsADivergedMapOnlyFromMostSeeds` failed without the fix. `GrowthTokenTest` covers the comparison. `WorkerMapTest` covers the worker, and
`ClientSessionTest.leaderWithADivergedMapRefusesTheHelloOfARelay` the relay.

**Cost.** 14 bytes in the map, and about as many in each hello, per growth from one node. A map gets at most 256 tokens, so that a hello stays within its limit.

**A node of an earlier release** could pass a diverged map on. `MapHistory` now ignores one from any source, and a controller overwrites one in its log.
`MapHistoryTest.ignoresADivergedMapAndItsDeltas` failed without that. The overwrite has no test, and no mixed cluster was run.

**Still open.** Nodes and clients of earlier releases neither state nor check tokens, and two maps that both grew under those releases have none.
Expected to fail: `GrowthTokenTest.separateGrowthsUnderAnEarlierReleaseDiverge`. Comparing the peer addresses of equal node IDs was not tried.
