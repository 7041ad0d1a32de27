# Credits that add up to a worker's capacity

## Problem

A worker gave every node a credit for its last free handler. The fastest node took it, and the other tasks waited 500 ms and were released.
Waiters, reservations and offers of at least 50 ms [repaired that](bugs/new-fastest-node-takes-worker.md), one starvation at a time. Nodes and partitions
still got equal shares however many runs waited in each, so some runs waited a minute for a worker that could serve all in 18 s.

## Options

| Question | Option | Verdict |
|---|---|---|
| What a node reports | The age of its oldest runnable task | Not built. The node with the oldest backlog would get every credit, and live tasks elsewhere would wait for all of it |
| | **The number of waiting runs,** when it has doubled or halved | Chosen. Half of the credits go evenly, so nobody gets less than half of the earlier share |
| Credits in advance | None | Not built. Every task would take another round trip |
| | Half | Worked, but one entry under overload has more tasks than half of a default worker's credits |
| | **Seven eighths** | Chosen for that reason. No measurement told it from half |
| Moving a spare credit | After the first node acknowledges its revocation | Not built. A paused node would keep the handler, so it needs a timeout too |
| | **At once** | Chosen. A task that crosses the revocation is released after 500 ms, as before |
| A run with endless steps | Reserve its handler for a waiting node during each commit | Not built. A node that cannot use the credit would stall every step |
| | **After its time slice of 5 s, it yields the last handler if a node waits** | Chosen |
| Nodes of 0.3.0 | Promise each a credit, as before | Not built. It keeps both mechanisms |
| | **They count as always waiting** | Chosen. The rule for unused credits, which other nodes need too, rotates the credit among them |

I expected to delete the release after 500 ms and the negative balances. Both stay: a task that commits holds no handler, so it can return to a full
worker, and workers of 0.3.0 still send revocations. The waiters, reservations and minimum offers are gone, but the reports and weights added more than that:
the main code grew by about 250 lines.

## Measurements

In the simulator, one handler serves 24 runs that each repeat a step and a sleep, 15 of them in one partition. Each should get 20 tasks. Five seeds:

| | A run of the crowded partition: usual; fewest | Most for another run |
|---|---|---|
| Before | 6; 3 | 96 |
| 90470522, with half in advance | 12; 4 | 68 |

The rest of the difference is deliberate. Half of each share is even, and a queue serves its newest run every second time, which keeps a new timeout from waiting for a storm.

Three nodes and one worker with one handler on four busy cores, at 30 sends/s, one run each. No answer was wrong.

| Nodes | Worker | Send to handler p50; p99, ms |
|---|---|---|
| New | 0.3.0 | 11; 31 |
| New | New | 14; 60 |
| Two new, one of 0.3.0 | New | 50; 545 |
| 0.3.0 | New | 369; 2,802 |
| 0.3.0 | New, with 2,048 handlers | 8; 25 |

So a worker with fewer free handlers than nodes pays a round trip for most tasks, and much more until the nodes are upgraded. Overload is in
[the note on latency](sequential-latency.md#admission).
