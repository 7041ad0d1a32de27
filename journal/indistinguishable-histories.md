# The assumptions that remain: pairs of histories that no node can tell apart

Each assumption about disks and clocks in docs/guarantees.md was attacked once more for 0.5.0. This file lists what that removed, and for the rest two histories
in which every node has the same disk, clocks and messages, but must answer differently. A node can always be safe by waiting. The last column says why it does not.

## Removed or narrowed

| Case | Now |
|---|---|
| Two restored machines beside a dead node (K2), and volumes that are restored or cloned onto other machines (K1, K5) | They [wait](restored-disks-by-default.md) |
| A snapshot from a node's last second (K3) | The state file reveals it, if that is on another disk |
| Machines that are older than the newest backup (K1), and the old directory of a moved node (K5) | The backup location contradicts them |
| A rollback that reuses the mount ID, before Linux 6.8 (K4) | Every start on such a file system counts as a new mount |
| Two leaders of a large cluster know no machine's uptime in common, so an outage during a lag postpones timeouts (K49) | The poller sends its uptime with each result. `anyTwoOfManyNodesReportTheUptimeOfACommonMachine` passes |
| A postponement without a lag (K14) | [Fixed](bugs/clocks-k14-postponement-without-lag.md) |

## Disks

"No witness" means that every process and backup location that holds a later mark is gone or unreachable.

| Case | History A | History B | Why not wait |
|---|---|---|---|
| K1 | All machines lose power at time T, and return | All machines are snapshotted at T with `state-dir`, serve, and are restored in place. No witness | Every power loss, and each reboot of a one-node cluster, would need an operator |
| K1 | Nodes N and P lose power at T. N returns beside Q, which has not rebooted | Q is cut off at T. N is snapshotted, commits with P, and is restored with its state file, or while Q's mark from T confirms it. P is down. No witness | With one node down, the reboot of another would need an operator. `disk-verification-timeout = never` chooses that |
| K3 | The same as the previous row | The same, but only the volume is restored, and `state-dir` is on it | Nothing outside the volume is written, so nothing can differ |
| K4 | A process is paused at T, and resumes | Its machine's memory and disks are imaged at T. It serves, and the image is resumed. No witness | A read of the state file comes from the restored page cache. Every pause would have to count as a loss of data |
| K5 | All machines lose power at T, and return elsewhere with their names | All machines are copied at T with `state-dir`, and the copies start where they reach no original | The first row |
| K5 | A copy of a directory runs at another path as a rehearsal, and the original starts again | The node is moved by that copy, and the old directory starts again. No witness | The two are the same operations. Only the operator's intent differs |
| K6 | The nodes that `recover` names are destroyed | They are cut off from every other node and client that the recovery reaches, and serve other clients | The command exists to end this wait. It already refuses if any node or client reaches them |
| K6 | A replica's machine is destroyed before `recover --accept-data-loss` | It is silent during the recovery, and returns later | The same. Waiting longer only moves the boundary |
| K31 | An emptied founder whose seeds name only itself is reached by the side that it founded first. The second side does not exist | The second side exists, and is cut off for as long | Each emptied founder would need new seeds. Since K2, a rebooted pair without its third node no longer has a controller, which removes the likeliest form |
| K31 | `fork --copied-after-upgrade` is true | It is false | The flag exists because the copies do not record the fact. Without it the fork refuses |

A lease would make the cut-off nodes of K6 stop by themselves. They are a majority with their own controller, so only a party outside both sides could grant it,
and then that party's outage would stop the cluster.

## Clocks

| Case | History A | History B | Consequence |
|---|---|---|---|
| K13, K49 | All machines are suspended for S, and no worker runs | Their wall clocks step forward by S | Following the step is early in B, and ignoring it is late in A. [Late was chosen](confirmed-deadlines.md#a-wait-that-outlasts-its-shown-deadline), because an early timeout cancels a paid order |
| K49 | One survivor is suspended for S, and a peer reboots | The wall clocks of both step forward by S, and the peer reboots | The same. No monotonic clock spans the interval. B has a wrong majority, but the promise for a step of most wall clocks covers it |
| K15 | Nothing happens | Both clocks of most voters and of the worker stop for S, and nobody else answers | No input differs until another machine answers. A deadline could only wait for all nodes, which stops timeouts while one is down |
| K15, K51 | Most wall clocks are S ahead, and all machines are off for D | All machines were suspended for S, and are off for D, after which time has caught up | After the reboot, log time jumps and no uptime spans the jump. Counting it as a catch-up is late in A, and not counting it is early in B. One wall clock that disputes the lag decides for A, which is early only if both of that machine's clocks had stopped |
| K16 | True time is T, and most wall clocks show T + E | True time is T + E, and most wall clocks are right | Nothing but the clocks defines time. The same holds for a common drift |
| K50 | Of two survivors, one wall clock has stepped, and the other is right | One has stepped, and the other drifts by 500 ppm with both monotonic clocks | Two of five wall clocks are wrong in B, which the promises cover. A timeout that is never early in B is 1.8 s later for each hour in A. The implementation allows 1,000 ppm, so it could be halved but not bounded |

Three tests of the clock stay expected to fail for the first two rows and the last.
