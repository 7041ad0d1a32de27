# One silent node fails a whole backup

Found by an independent tester, a model, at d1846202 (F5). Promise: the age of the newest backup.

Status: fixed for the bases; a node that is lost in the window or amid its increments still repeats that backup

## How it showed

On 204 nodes, twelve attempts failed, five of them before any fault. Through three faults, no backup was captured for 210 s.

## Cause

From reading; the run's logs were not available.

- An export copies bases for a third of each interval. A node that was lost in that time made the backup partial, although its increments, which are all that a restore needs of it, were long written.
- Unused connections closed after 30 s, so the coordinator made two handshakes with every node each minute, all at once, and with a timeout of 2 s.
- It repeated its request to every node ten times a second, and sent each node the journal positions of all partitions.

## Fix

A node reports its increments once they are written, and the coordinator uses them if the node is then lost. Such a manifest gets a name of its own, since another coordinator may have the whole export.
Connections stay for two minutes and are opened eight at a time. Requests are repeated to 100 nodes at a time, and a node gets only the positions of its replicas.

| Option | Verdict |
|---|---|
| Followers also open views, and export for a lost leader | Not built. It covers the increments too, but lengthens the window by the slowest follower, pins three times the data, and needs new names for chunks |
| Go on with the cut without a silent node | Not built. That node may have admitted a delivery, so the checkpoints must be repeated, which is a new attempt |

## Test

The scenario `backed-up-lost-exporter`, which fails 12 of 12 seeds without the fix. Its first version killed nothing, because it had ended all faults before. Also `NodePollerTest` and `TrimPositionsTest`. [The runs on many machines](../fleet-0.5.0.md) have the real figures.

## Cost

An export waits once for its uploads before the first base. `ConnectionMessengerTest` now waits 121 s of simulated time for an idle connection's end, in place of 31.
