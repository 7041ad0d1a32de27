# The fault runner's time limits

Every `verify faults` of the last release check had failed, on shared cores. These runs judge the limits with two to eight faults each. **No run had a wrong answer. `cut-zone` still fails `ZONE_RETURN`.**
The full default sequence was not run, nor were `kill-node`, `kill-workers` and `rolling-restart`.

## Sixteen cores for each cluster, at the default scale

Two clusters ran at once on an otherwise idle virtual machine of 32 cores, at b9ffbce6d and b04aa79e9, with seed 7. Each row is one run. Three more runs were stopped by my timeout before their verdict.

| Faults | Verdict | Longest send, ms | Latest handler, ms |
|---|---|---|---|
| `restored-disk` | Passed | 361 | 288 |
| `kill-worker-each-second`, `kill-several-workers`, `no-client-path` | Passed | 3,045 | 3,070 |
| `kill-all`, `empty-disk` | Passed | 1,771 after the restart | 1,889 |
| `pause-leader`, `isolate-leader`, `pause-worker` | Passed | 1,537 | 2,633 |
| `kill-in-storm`, `congested-link` | Passed | 1,071 | 1,045 |
| `--regions`, `isolate-leader` | Passed | 2,485 | 2,117 |
| `cut-zone` | Return p99 864 ms, against 100 | 1,392 | 1,005 |
| `--regions`, `cut-zone` | Return p99 981 ms, against 150; decision p99 130 ms | 2,854 | 2,380 |
| `--nodes 6`, `cut-zone` | Return p99 2,333 ms; decision p99 112 ms | 2,930 | 2,650 |

P7 and `FAILOVER` held in all. In the last three, the cut began about 6 s after the load, and sends without a fault had a p99 of 781 to 1,002 ms too. The machine's cores also waited 96 and 182 s for their host in those runs,
against 8 to 29 s in most others. I could not read their traces, so the share of the return is unknown.

## Eight cores of a shared machine, at 84d670e08

| Faults | Scale | Missed |
|---|---|---|
| `restored-disk`, `rolled-back-disk`, `no-client-path` | 0.5 | Nothing |
| `cut-zone`, `kill-in-storm`, both pauses of nodes, both partitions and both slow links | 0.5 | Return p99 161 ms |
| `kill-all`, `kill-two`, `empty-disk`, `corrupt-disk`, `drop-connections`, `pause-worker` | 0.5 | One decision of a storm took 1,131 ms, 6 s after a node had started empty |
| `rebalance`, `rolling-deploy`, `kill-leader`, `stop-all-workers`, `kill-several-workers`, `kill-worker-each-second` | 0.5 | 55 handlers, up to 7.6 s. Those that I read were in the last fault, in which both workers were often down or cold |
| `--regions`, `cut-zone` twice | 0.3 | Return p99 283 ms |
| `cut-zone` twice, 12 s apart, with the later changes of leadership | 0.6 | Return p99 101 ms |

In the last run, every send of over 100 ms in a return began in its first second, in which the requests that the cut had held arrive at once and the catch-up begins. The transfers of leadership did not show.

## Why a region's return cannot meet 150 ms

- The controller was in the lost region, and its successor declares a node dead only after 20 s. So for the whole outage the leaders stay where the elections put them. One in the third region needs 130 ms for a send.
- The returned region was current after 2 s, but asks for one partition at a time. Twelve took 33 to 39 s, in which those leaders still served.
- A send behind another to the same run takes two such round trips. Even with the second region's leaders, that is 180 ms until the returned region is current.

A follower could ask for the leadership by the rank of its region, without the controller, and a warm node could take several partitions at once. Neither is built. The third cause would remain, so the check may also need to count round trips. It is unchanged.

## The stall of 14 s

It did not recur in four copies of a stopped node. Its trace is gone, so there are only two guesses. The copy may have stalled the syncs of the other nodes on the shared disk.
Or it was the SDK's rule that [a send in doubt to an absent run](ordered-sends.md#three-holes-in-that-design) is repeated until its timeout of 15 s, which the simulator shows at any change of leader.
The runner's only such sends race with their run's start, which speaks against that.

## A dead worker behind pending handshakes

[That wait](bugs/new-full-restart-repeats-steps.md) is still open. A worker could name itself in the clear text of its first TLS message, so that the node knows whether a pending handshake may hold a task. I did not build it:
assignments are not in the log, so a dead worker's task still waits for every live holder's handshake. Only faster handshakes shorten that, and they now [keep their share of a busy loop](thousand-nodes.md#evidence-of-a-broken-path).

## `sustained-race` 44006611

On 0.4.0, the leader is isolated, and both other nodes are `catching_up` from 7.8 to 13.0 s, one with a slow disk until 11 s. The late handler runs at the moment that this ends, so the new leader was probably applying its backlog.
Workers and handshakes play no part. The seed now passes, which may be only a shift of its schedule.

## A worker outage with the window of paced tasks

Two runs of `stop-all-workers` on a busy machine had thousands of late handlers, more with [the window](task-window.md) than without. One run at 6d386514, on eight reserved cores with `--scale 0.5`, had none.
It failed on the decision p99 outside the fault, 301 ms against 100. The other cores were busy, and the slowest decision came in the backlog after the outage.
