# A window for paced tasks

## Problem

On 204 one-core nodes with 600 small workers, a storm of a million raised the live send-to-handler p99 to 5.2 s, and to 5.8 s in a second run.
I expected the nodes' pacing to be the cause. It was the workers: all timeouts were recorded after 2.9 s, and the workers' machines had about 5% of idle time for
5 s. Each worker had granted about 1,800 credits in advance, so most of the storm waited in their queues, in front of the live tasks.
From 2 s after the deadline, the nodes timed out about 200 of their sessions, with up to 958 tasks each. Three seconds later, 77 nodes became `no_workers`.

## Options

| Option | Verdict |
|---|---|
| The worker starts live tasks first | Not built. Its event loop would still decode the whole storm, and send its heartbeats late |
| Fewer credits | Not built. Live tasks would need round trips for credits, above all on a worker with many nodes |
| A window that follows the time until a task's first commit | Not built. A long step looks like a queue, and a slow network needs a baseline, which the queue then raises |
| The same, and a task counts as started once it has not come back for 750 ms | Not built. With long steps, the window would double only every 750 ms |
| **A probe through the worker's queue, whose delay the worker measures** | Chosen. It needs no baseline, and the worker needs no state for it |

Only tasks of timeouts and backlog count. They get one task for every four live ones beyond a full window, because a worker that live tasks fill always
reports a long delay. A full window does not count as a lack of credits, so it makes no further workers connect in the middle of a storm.

## Measurements

Six nodes had one core each, and ten workers without the optimizing compiler shared one. A process with a higher priority took about 45% of each of those cores.
The load was 1,200 `short` sends a second and a storm of 30,000. Each column is one run with AOT caches, on eight cores of a shared machine. No answer was wrong.

| | Without | With the window |
|---|---|---|
| Live send-to-handler p50; p99, ms | 934; 4,751 | 171; 569 |
| Timeouts of another workflow: p50; the last, ms | 741; 5,374 | 143; 1,745 |
| Live ack p99, ms | 70 | 52 |
| All handled, s | 9.0 | 8.4 |

## Cost

- A backlog reaches a worker 16 tasks at first, and 2,000 after seven round trips.
- Timeouts are recorded ahead of their tasks sooner than before, which costs such a run another write and read.
- In the model of `TaskWindowTest`, a backlog keeps a worker over 90% busy with a round trip of 30 ms, and 66% with 400 ms.
- Three new protocol fields. Both the node and the worker need 0.5.0.

## Open

- **The window may slow the backlog after an outage of all workers.** A cold worker on busy cores reports over 50 ms even without a queue, so its window stays at 16.
  `verify faults --faults stop-all-workers` on eight cores of a busy machine failed with and without it, in one run each. With it and the changes for
  [slow nodes](storms.md#slow-nodes), 6,258 timeouts broke P7, and no send was late. Without them 3,091 did, and 46,755 sends. A target of 250 ms was not tried.
- A burst of *live* tasks has no window. Starting 24,000 runs at once made nodes time out one of those ten cold workers, and most of them in the run without the window.
- A worker with over 100 nodes gets 16 tasks from each, which is as many as its credits allow.
- A sidecar answers a probe without its host, so a Python worker is limited only by its pings.
