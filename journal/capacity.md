# Leadership in proportion to capacity

## Problem

On 48 machines, ack p99 was 240 ms without a fault while the servers used a fifth of their cores. Nodes declared
themselves `slow` 87 times in 79 s, mostly at 35 to 60 ms, and for 0.3 s at a time. There were two causes.

- `slow` began and ended at one threshold, and the peers' side of it included their last sample. One spike of a peer ended it.
- A node was fit or slow. One just below the threshold kept its whole share, and one just above it gave partitions
  away and took them back 5 s later, because the map still preferred it.

## Options

| Measure of capacity | Assessment |
|---|---|
| CPU time for each command | Not built. It depends on the batch size, so a node that leads less looks slower, and leads still less. |
| A calibration loop, and the scheduler's wait times | Not built. It is blind to disks and links, and the simulator cannot run it. |
| The part of the latency limit that the node's **mean** latency leaves unused | Built (c9161e26), and replaced by the next commit |
| The same for its **peak** latency | Chosen (63ef03b2) |

| Who acts on it | Assessment |
|---|---|
| The node keeps a share of its own partitions | Not built. Its two followers get all the rest, unprepared, and the map disagrees with the leaders for good. |
| The controller weights its leader balancing | Chosen. Chains of transfers spread the load, and each successor first executes the log. |

The node smooths its capacity and reports it, so a new controller needs no history and the map no field. It compares
itself with its peers in each sample, before smoothing, so that a rise on all nodes cancels.

The threshold stays for impaired nodes, because the controller needs over 5 s and may be the impaired node. It is now a sum of the
excess over the limit, which must fill to start `slow` and empty to end it. That replaced the two medians, and the transfers one at a time.

## Each change's gain

`mailrun simulate --scenario mixed-speeds --count 12` has six machines. One is paused half of the time, in slices of 25 to 60 ms, and one needs
0.8 to 1.5 ms for each task. The p99 is that of 30 s, after 100 s under those faults. With neither machine leading, it is 2 to 4 ms.

| Design | Seeds with a p99 above 35 ms | Worst p99, ms | Seeds in which the paused machine leads nothing | Leader changes |
|---|---|---|---|---|
| The threshold | 6 | 63 | Not recorded | 0 to 16 in the failed seeds |
| The sum, and capacity from the mean | 7 | 61 | 5 | 2 to 18 |
| **The sum, and capacity from the peak** | 0 | 28 | 10 | 8 to 19 |

**I expected the mean to be enough, and it gained nothing.** A node that loses its CPU for 30 ms at a time answers most ticks at once.
The peak decays by a tenth in each tick, and so follows what senders see at the p99. With it, 40 of 40 seeds pass.

The sum alone removes the flapping. In `FitnessTest`, a log whose latency crosses the limit every 2 s changed the verdict 16 times in 32 s before, and now once.

## Real processes

Twelve nodes with two cores each on an idle VM of 32 cores, `short` at 24,000 sends/s. After 40 s of warm-up, one node's cores each got
three busy loops, and a real-time process took 40 ms of every 100 from another's. **Each build ran once.** No send was refused, and no answer was wrong.

```sh
scripts/bench-local --runs 200000 --steady-state --rate 24000 --warmup 40s --duration 120s --split-at 90s --check-every 50
```

| Build | `slow` verdicts | Ack p99 of the first 90 s, ms | Of the last 30 s | Leaderships of the two nodes | Most on another |
|---|---|---|---|---|---|
| af0132ae | 32 | 102 | 49 | 0 and 0 | 6 |
| 08d5f706 | 1 | 55 | 32 | 1 and 0 | 5 |

The ten healthy nodes stayed at 100%. The old build's warm-up was the noisier one, with a median second's p99 of 38 to 88 ms against 29 to 48,
so the machine may explain part of the difference.

## Are partitions small enough?

Four a node give steps of 25%. In `PlannerTest`, any one of 48 nodes leads 2, 1 and 0 partitions at 50, 25 and 0%, and no other more than 5.
At 75% a transfer would gain almost nothing, since its receiver goes to 125%, so that step is a further hysteresis. Smaller partitions would only refine the shares of nodes that
are nearly healthy, and would make each log entry smaller. They were not tried.

## Limits

- A fast node gets no more than a normal one, and a slow core counts only once it shows as latency.
- A node with no capacity still stores all its replicas. Two such nodes in one group delay every commit.
- A node that is overloaded only at its full share tries the next step every 16 minutes.
- A backlog of 3 s still makes a node push its groups, although each successor must first execute the same backlog.
  With 48 nodes on saturated cores, that gave 166 verdicts in 210 s.
