# A restored node that knows no current member never gets the map, and stops the partitions that it leads

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

P7 and STORE-2: sends and timeouts resume once a majority is healthy. STORE-4, and docs/operations.md, Failures: for a
disk that is restored from a backup, "start it as before". CLI-4: `--wait` needs healthy partitions.

## How it showed

The files of one of four nodes are backed up. The other three nodes are replaced with `cluster remove`. The node, which is
no controller, is then restored and started with current seeds. It is refilled, and `cluster status --wait` succeeds,
although it lists the node as `dead`. When another node restarts, the restored one becomes a leader and accepts nothing.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/restored-node-leads-without-map.py
```

| The backup is from | The other node gets | Runs | Sends that fail with all nodes up |
|---|---|---|---|
| Before the replacement | SIGKILL | 3 of 3 | 6 of 40 after 40 s in two runs, and 3 of 40 after 190 s |
| Before the replacement | SIGTERM (`GRACEFUL=1`) | 1 of 1 | 13 of 40 after 40 s |
| After it (`CONTROL=1`) | SIGKILL | 1 of 1 | None |

In a similar run with a worker and senders, 45 waits were still open after their deadlines, in a check that ended five
minutes later. The node logs `No cluster time` each minute. Sends resume as soon as it is stopped.

## Cause

1. A node gets the map only from the controller's log, or from a node that it reports to. `ReportRoute.chooseController`
   picks only nodes of the stored map. Neither the seeds nor the connected peers that replicate to it are asked.
2. `ClockPeers` uses the same map, so the node has no cluster time.
3. Its replicas catch up and are electable. A leader without time proposes nothing, but keeps leading: no fitness covers
   that, and `LeaderPreference.onLeadershipRequest` checks the request against the obsolete map.
4. `RepairPlanner` skips a group without a leader's report, so the repair of the dead node does not end it.

Seen once each: a founder that is restored to its one-node time also stays `dead` and leads, and those partitions are
`unknown`. It serves them, from reading by its own wall clock alone, against TIME-2. A restored node without replicas
stays without the map as well. So does one that was merely down during the replacement: it was `dead` 30 s after its start.

## Fix

A node that finds no controller also reports to those voters of its replicas that are newer than its map, and they send it theirs.

For a node that no group contacts, the leading controller tells one dead node per report interval where to report. That costs one
connection attempt per interval while a node is dead. Asking the seeds was not built: they may be obsolete too, and a fork must not
contact them. Nor was handing over the leaderships of a node without cluster time.

## Test

`ObsoleteMapTest.restoredNodeGetsTheMapFromTheVotersOfItsReplicas` failed without the fix. The script exits with 0.
`ObsoleteMapTest.restoredNodeWithoutReplicasGetsTheMapFromTheController` failed without the second part.
