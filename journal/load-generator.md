# The load generator

## Problem

The benchmark has to time the handler as well as the acknowledgement, check every answer for up to
20 million runs, and run on other machines than the workers, without becoming the bottleneck.

## How handler times reach the generator

| Option | Why not, or why |
|---|---|
| A memory-mapped file that workers write | Works on one machine only |
| Workers report to the generator | A second protocol, and reports are lost with each killed worker |
| Polling runs during the load | Adds a read per event to the load that is being measured |
| The step's result holds its start time and what it saw | Chosen. It is as durable as the run, and the final check reads it anyway |

Only the last was built. It has three costs: progress lines cannot show handler latency; a step
that ran twice reports only the recorded attempt; and a `tracking` run loses the times of earlier
generations when it continues as new.

IDs and payloads derive from a seed, and a run gets its events one at a time. The record is
therefore a state byte and three send times per run. Duplicates still race with their originals.

## Capacity

Measured once each on 4 cores, with 200,000 runs, against a throwaway stub that answered at once on
8 other cores (8 s warm-up, 6 s measured):

| Load | Acknowledged per second | Generator CPU | Ack p50 / p99, last second | Ack p99, all 6 s |
|---|---|---|---|---|
| SDK, 150,000/s, 256 bytes | 149,897 | 1.7 cores, 11 µs per send | 1.6 / 2.6 ms | 463 ms |
| HTTP, 50,000/s, 1,500 bytes, 2 threads | 49,823 | 2.8 cores, 57 µs per send | 1.2 / 1,212 ms | 1,204 ms |

The wrong guess was that 8 s would be enough warm-up. In an open loop, the queue that forms in the
first seconds drains only at the spare capacity, and it reached into the measured phase in both
runs. With HTTP it had not drained after 14 s. How much of that was the stub was not separated.

## HTTP

A connection carries one request at a time, so the connection limit turns the open loop into a closed
one once the rate times the latency reaches it. The report could not tell that queue from a slow cluster.
It now counts `queuedForConnection`, and the default limit went from 2,048 to 8,192 for each process.

Runs on twelve nodes had up to 34 unknown attempts without any fault. The timeout of 20 s counted from a
connection's last response, so it could expire just after a request on a long-idle connection. With a
timeout that a write restarts, nine later runs had none.

On loopback, a send costs the generator 50 to 53 µs. On VMs that are joined by tunnels, 3,000 sends/s
cost a generator's machine about 1.5 cores, of which the tunnel took 1.1. Ten machines therefore
generate the 40,000.
