# Past runs that the manual used to describe

The manual describes the present, so these records of particular commits moved here when it was [rewritten](manual.md).

## Fault runs

Each row is one run. The last is of e402801c. The first three are of 64806c4, a development commit that e02860d contains, and used [`mailrun verify record` and
`check`](../docs/internals/fault-runner.md#separate-machines) with TLS and tokens, on six virtual machines of 2 AMD EPYC cores,
and one of 8 for senders and workers. Their traffic passed through tunnels, and their speeds differ.

| Load and faults | Workflow runs | Wrong answers | Time limits |
|---|---|---|---|
| The default workload for 30 minutes, with the faults of the next table and a copied node. Up to three of four workers were killed together every 20 s, and all were replaced every 2 minutes | 1,565,076 | 0 | Held |
| 5,717 waits a second with an event within 5 ms of the deadline, for 3 minutes, with a kill, a partition, a pause, a power loss and two wrong clocks | 1,170,002 | 0 | Held |
| A rolling upgrade from 7311692 under its clients and workers, with three kills | 255,005 | 0 | Held |
| `mailrun verify faults --scale 0.5` with every fault, on 8 cores of one machine without TLS | 578,368 | 0 | Held |

At twice that load, `stop-all-workers` alone passes on 32 cores, and [misses limits on 8](bugs/k20-limits-without-spare-cpu.md).

These were [checked only before 7311692](fault-tests.md#results-of-010): full disks on
separate machines, storms of 50,000 under faults, and faults on hundreds of nodes. Some of those runs
missed time limits. The store, the scheduler and cluster time have changed since, so their figures do not
describe this version.

[The manual](../docs/reference/measurements.md#delays-under-faults) keeps the longest delays of the first run.

Without an ahead-of-time cache, before 0.2.0, sends took 2.4 s in a new cluster in which one node had no cache, under 6,500 races a second.
Workers without one ran their backlog up to 5.5 s after their launch.

## The cost of TLS

At 04e9613, before 0.1.0, TLS and the token check added about 15 µs of CPU to an HTTP send of 1,500 bytes (54 to 60 µs on the
node's loop against 39 to 42; one node, 2 cores of a shared AMD EPYC machine, `wrk -t1 -c128`
posting duplicates). A handshake costs far more, so senders should keep their connections open.
The HTTP port has a thread for handshakes. Those of each other port may use a quarter of each I/O
loop's time. Further ones wait, newest first. The oldest is closed above 2,048 waiting connections, or
above `http-max-connections` on the HTTP port.

Through the SDK, at 5fb798d, TLS and tokens cost 2 to 13% more server CPU. These are three alternating runs each
of `mailrun bench --runs 100000 --steady-state --rate 12000 --warmup 22s --duration 15s`, on three
nodes with 2 cores each of one AMD EPYC machine:

| | Server CPU per send, µs | Acknowledgement p50, ms | p99, ms |
|---|---|---|---|
| Plain | 186, 186, 187 | 10.6, 10.5, 10.5 | 22, 23, 26 |
| With credentials | 210, 208, 191 | 11.3, 11.1, 10.4 | 25, 24, 24 |

## The simulator

A seed took about 0.09 s of CPU at 713d2d0. All 100,000 seeds from 30,000,000 passed at d53d6fd5.
