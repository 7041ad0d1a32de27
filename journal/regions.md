# Regions, and changing the replication factor

## Problem

A cluster had to survive the loss of a region, with round trips of 20, 60 and 70 ms and an ack p99 of 150 ms. Placement knew only zones
and hosts, the replication factor was fixed at `init`, and nothing had run with a round trip above 3 ms between healthy nodes. The Raft
groups are stretched; there is no second replication.

## Placement

A region is one more digit in `SpreadRule`'s penalty. I expected to need a rule that puts two of five replicas into each of the near
regions. It is needless: with at most two in each, any two regions hold three, so every 2+2+1 commits in one round trip to the nearest.
With more than three regions a group could miss the leaders' region, so a missing one of the first two counts like an excess.

Labels arrive one restart at a time, and the unlabelled nodes then look like a region.

| Option | Assessment |
|---|---|
| Treat them as one | The first labelled node gets a replica of every partition, and moves join two real zones. |
| Ignore regions until all nodes have one | One node without the option would let balancing undo the spread. |
| Infer a node's region from its zone | Some clouds name the zones of every region 1, 2 and 3. |
| **One named region separates nothing; with more, no move starts for regions alone while a node lacks one** | Chosen. Labelling nine nodes moves no replica. |

Shrinking judged members by the limits of five, under which all are equal, and could leave 2+1+0. It now uses those of three.

## Four voters

Between three and five, a group had four voters for at least one step of the reconciler. As 2+1+1 they have no majority without one region, and
the change cannot complete or revert without a majority. The existing joint configuration only swaps two voters, and no series of swaps and
single changes avoids four. So there is a second kind, whose voter sets are the three and the five.

`resize-with-region-loss` takes a region away as soon as it sees a group between the sizes. With single changes, 5 of 6 seeds lost a
partition or the controller until the region returned. With the joint configuration none does.

## Constants that assumed a short round trip

One measurement serves all: the shortest recent round trip to a peer in another region. Within a region it is 0 by definition, so a link that is
slow from the start still counts as a fault, and a cluster in one region behaves as before.

| Constant | Finding | Change, and its gain by itself |
|---|---|---|
| Fitness: twice the median peer plus 20 ms | A node 60 ms away was slow, and not ready, in 1 of 6 seeds | The delay is subtracted |
| Snapshot: one chunk, then a pause of two round trips | One chunk in three round trips: 5 MB/s at 70 ms, by calculation | A window. 4.4 chunks in a round trip in `RefillTest`'s network, and 1.7 with 2% of messages lost |
| Admission: a queue of 50 ms is an overload | Commits of 70 ms exceed it from 14,600 commands a second on a node, by calculation | Commands in transit count in addition. The first version used the mean rate, which rises for a second, and still refused in the unit test |
| Deadline rounds: all voters are asked after 10 ms | Every round was repeated, to every voter | The retry waits for the nearest majority |
| Workers take turns | Two of three tasks would go 20 or 60 ms away | Workers report their round trip, and the nearest are used first. This needs no option in the SDK |
| Elections 0.8 s, relaying 0.5 s, isolation 0.4 s, reclaim 0.6 s, lease, disk verification 2 s, clock rounds | `steps`, `step-connectivity`, `reboots`, `wrong-clocks` and `no-client-path` each passed 9 seeds on the three regions | None. They are not derived from the delay |
| 4 MiB of entries in flight for each follower | 57 MB/s for each partition at 70 ms, by calculation | None |

The snapshot window is as large as the delay divided by the interval between chunks, which is three service times. A fixed window of eight would
put seconds of queue before the log's entries on a slow link. TCP's own window was not tested, since this kernel has no `netem` and the proxy
ends the connections. No commit is pipelined that was not before.

## What I got wrong

- The probe first cancelled, and then sent to, runs that do not exist. After a failover neither has a definite answer, which looked like an
  outage of 10 s. It now sends to closed runs.
- It measured from the moment at which leaders had moved. Each client then pays one redirect for each partition, 160 ms from the far region, and 9 of
  210 samples were such. That phase is now measured separately, under the limit of a failover.
- A settled cluster need not have its leaders back, because a node may be recovering for 5 s. The scenario now waits for them.
- The fault runner's limit of 100 ms during a return cannot hold for an HTTP send that travels 150 ms. With `--regions` it includes that path.

## Real processes

**My first proxy delayed only one direction of some links.** It chose the delay at a connection's first read, before it knew the initiator. An ack p50 of 20.35 ms
beside a round trip of 20 ms showed that. With the delay chosen for each read, three nodes gave p50 38 ms and p99 69 ms at 500 sends/s.

Before that fix, five nodes, workers and generators shared three cores that were 90% busy, without the optimizing compiler. At 1,000 sends/s
the ack had p99 184 ms, although the links were too short. Two cuts of the leaders' region violated none of P1 to P8. The first run missed the limits for healthy timeouts,
with a p99 of 202 ms, and for sends during the return, with 684 ms. The second had 92 and 174 ms.

One such run with the fixed proxy, a light load and cold JVMs again violated none of P1 to P8 and repeated no step. The longest send took 1.4 s, and the latest
timeout reached its handler after 1.5 s. Its verdict was still a failure: healthy timeouts had a p99 of 213 ms against 100, and sends during the return 467 ms against 250.
I have not separated the share of the shared cores from that of the distance.

## On separate machines

**Question.** With real TCP over round trips of 20, 60 and 70 ms, is the ack p99 at most 150 ms at thousands of sends a second, also while the replication factor rises to 5,
and do sends resume within 10 s when the leaders' region is cut off? The development machine's kernel cannot delay packets, and its proxy has no TCP windows.
The smallest cluster has two nodes in each region, a machine for workers in two of them, and a generator.

### Result, at 6de41e81

Nine machines for 15 minutes, 6 core-hours. The servers had `--region` and credentials, and `cluster placement --leader-regions east,central`.

```sh
mailrun bench --addresses ... --workload short --runs 100000 --skew 0 --rate 6000 --warmup 70s --duration 230s \
  --split-at 40s,110s,120s,170s --check-after 5s
```

The factor was raised at 40 s. East was cut off from 109 s to 169 s, and the change had not settled by then; it had at 219 s. [docs/operations/regions.md](../docs/operations/regions.md#latency)
has the phases. All 576,274 runs were right. During the outage, a commit needs the 70 ms to west, which explains the median but not the p99. I did not isolate that.

`mailrun verify record --scale 0.3` then ran for 210 s with five replicas, through a cut of east for 40 s and one of west for 25 s. Among 54,147 runs, P1 to P8 and every other
promise held: the longest send took 2.0 s, the latest timeout 1.9 s, and timeouts without a fault 94 ms at p99. The check still failed on `ZONE_RETURN`, with a p99 of 140 ms.
`verify check` has only the limit of one region, 100 ms; the target across regions is 150 ms.

## A hundred seeds

`region-loss` and `resize-with-region-loss` passed 100 seeds each, and `resize-with-faults` 99. In seed 43, the check of the voters ran
while three restarted nodes were still marked dead, because the wait for the placement ends at once with fewer active nodes than the factor.
The scenario now also waits until every node is active and the placement has settled, and that seed passes with the same check.
