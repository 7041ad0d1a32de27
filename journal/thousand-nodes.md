# A thousand nodes

## Question

Does a cluster of 1,000 nodes carry Zefra's load with 600 crashing workers through a storm, power losses, the loss of a tenth of its machines and ten slow ones,
with a clean check of its history? No check above 220 nodes has been clean. One machine holds about 48 real nodes, and the simulator has no sockets or TLS.
A rehearsal on 100 machines with a tenth of the load comes first, since the full run costs about 500 core-hours.

## Rehearsals on 100 nodes

Ninety machines of one core had one node each, and five of two cores had two. They got 4,000 `short` sends/s to 2M runs, with 60 workers of which one was killed every 3 s.
`verify record --scale 0.5` ran beside that for 330 s, with four cold workers of its own, and entered through twelve nodes. The faults were a power loss of three nodes with a storm of 100,000,
three slow nodes (100 ms of delay and 100 disk operations a second) for 60 s, ten adjacent machines cut off for 40 s, and another power loss. I skipped the rehearsal on one machine, which other work had saturated.

| Rehearsal | The history check | Cause | Change |
|---|---|---|---|
| 1 | No trace | The recorder ignored `MAILRUN_CA_FILE`, and waited silently for nine minutes | It honours the variables, and fails within 15 s |
| 2 | 54,665 violations of P6 | My tolerance of 10 ms was wrong. A UDP echo showed the recorder's clock 44 ms ahead of the median node, and up to 75 ms. At 60 ms there were none | The clocks are synchronized before the start. They drifted by up to 19 ms in ten minutes |
| | One repeated step | A cold worker opened 100 TLS connections at once, and sent no heartbeat for 5 s | Outgoing handshakes take turns with other work |
| 3 | Eight missed time limits, of up to 2.3 s, all in the first 5 s | 43 of 71 nodes counted as `no_workers` while those workers were in their handshakes, and gave all their partitions away | A round with a pending handshake is no evidence |
| 4 | Clean, and worthless | The benchmark's workers had not started, so only the recorder's load ran. A new limit on their young generation left no old one in a heap of 256 MB. I first read the empty report as an unfinished one | The limit applies only to the default heap |
| 5 | No wrong answer in 141,796 runs, and 23 of 263,107 sends over their limit | Eleven ended up to 225 ms after the 5 s from the cut's end. The other twelve took up to 3.8 s without a fault; the two that I read were in the recorder's first second. No node counted as `no_workers`. I suspect the twelve entry nodes, which each open 100 TLS connections on one cold core; that is not established | None |

In the fifth, the benchmark checked 214,562 runs without a wrong answer. Its ack p99 was 28 to 50 ms outside the cut, also with the power losses and the slow nodes, and the storm was handled in 3.3 s.
The cut machines were adjacent, so they held the majority of about a tenth of the partitions, and 11,635 sends were refused.

**The run on 1,000 nodes was not made.** It was to use code that had passed the rehearsal, and no loaded rehearsal passed. Both remaining misses are likely to grow with the number of nodes,
so it would have cost 500 core-hours to miss the same limits. Whether 1,000 nodes carry the load without a wrong answer remains unknown for 0.4.0. The rehearsals cost about 135 core-hours.

### Outgoing handshakes

The JDK's client handshake takes 6 ms of CPU in a cold JVM, and Netty does those of all ready sockets before any timer. A program opened connections to one node, alternating the builds:

| Connections | Longest stall of the loop, in CPU ms: before | After |
|---|---|---|
| 100 | 718; 528; 614 | 87; 100; 34 |
| 1,000 | 6,662; 6,793; 6,311 | 430; 388; 361 |

The rest is the opening of the sockets in one task. The total time is the same. On that overloaded machine, some connections exceeded the handshake's timeout in one run of each build.

| Option | Verdict |
|---|---|
| Netty's executor for delegated tasks | Not built. The keys are generated outside those tasks, and more threads would compete with the loop on two cores |
| A limit on concurrent handshakes | Not built. Unreachable nodes would hold its places |
| The servers' limit of a quarter of the loop | Not built. It would add up to 30 ms for each step to a command's start |
| **The servers' queue, without that delay** | Chosen. The time in the queue must not count as the node's silence: the stall had hidden that, because timers stood still during it |

### Nodes without a worker

A worker opens all its TCP connections at once, so a node can tell a worker that is busy from one that cannot reach it. The other options needed new messages from the worker through the
referring node, whose delay is near the 1.5 s in question, or a comparison with peers, which still moves the partitions of the last third.

**My first version broke P7.** A path that accepts connections and then drops their bytes also has a pending handshake, so the node kept its partitions for 10 s. The simulator's `no-client-path` passed,
and two independent runs of `verify faults` on real processes found it. The exception now applies only to a workflow that has never had a worker on the node. Cold workers that replace all earlier ones
still move the partitions. The fifth rehearsal had the first version.

### Evidence of a broken path

The exception above failed [in both directions](bugs/f4-no-workers.md). Two tests had the same inputs for their first 5 s and opposite expectations, so no rule on the node could pass both.

| Option | Verdict |
|---|---|
| Any responsive worker, of whatever workflow, proves the path | Not built. The workers of one workflow can be in a network of their own |
| Transfer only the partitions whose follower has a worker | Not built. During a cold worker's handshakes, that still moves most of them, to wait for the same worker |
| Carry a worker's session through the referring node | Not built. It needs no handshake by the worker, but as many by that node, which has one core, and a second protocol for leases and credits |
| The worker reports that it is busy, which suspends the count | Not built. Gossip about a dead worker, a lost referral and a stalled worker would still count as a broken path |
| **The worker reports a failed attempt, and the verdict needs that** | Chosen. It counts a second of silence without the time in its own queue. That second runs beside the node's 1.5 s, so the delay that I had feared does not add to it |

That leaves the leaderships alone, but the survivor of two workers still needed up to 1,000 handshakes of 6 ms before the last node's tasks could start.
So a node that has had a task in the last 30 s, and has one responsive worker, asks for a second. It asks only the peers whose gossip it receives: no connection between nodes opens for it,
and the requests spread no faster than the worker attaches. A workflow that few nodes use may get no second worker this way, and then needs few handshakes.

**On 204 nodes, that was not enough.** No node became `no_workers` at the start of 600 workers or at a kill, but 79 did ten seconds after the first runs of a workflow with two cold workers. Those shared a machine that was 90% busy.
Their logs show that half of the handshakes had waited in their own queues until the timeout of 10 s, and that I had reported each close as a failed attempt. A close now counts only if the node had never answered, and the worker
had delayed the connection by less than a second.

The queue was slow too: about ten handshakes a second. It got 2 ms in each iteration of the loop, however long the rest of that was, which I infer to have been 40 ms. A slice now grows with the work that has delayed it, up to 30 ms,
so outgoing handshakes get up to half of a busy loop, and incoming ones up to the quarter that was intended.
