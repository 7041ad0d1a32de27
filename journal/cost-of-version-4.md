# What the fixes and the new structure of 0.4.0 cost the main job

Version 4 adds a clock round to each commit with a timeout, a state file write to each log sync, marks on every connection, and handlers in the
engine. Each was measured alone on a busy machine ([deadlines](confirmed-deadlines.md), [disks](rebooted-disks.md), [engine](engine-structure.md)).
This is their sum, on an otherwise idle AMD EPYC machine of 32 cores, with three nodes of two cores. The commits alternated.

```sh
make build AOT_CACHES=client
NODE_OPTIONS="--run-retention 2m --history-retention 2m" scripts/bench-local --runs 50000 --rate 20000 --warmup 20s --duration 10s
```

| `short` at 20,000 sends/s | 0.3.0 | b8cc65bc |
|---|---|---|
| Server µs a send | 120, 100, 106 | 113, 152, 118 |
| Worker µs a send | 50, 42, 40 | 40, 44, 40 |
| Ack p99, ms | 19.5, 17.8, 17.8 | 18.2, 20.9, 18.1 |
| Send-to-handler p99, ms | 21.0, 17.8, 17.8 | 18.3, 20.2, 18.2 |

No send was refused or answered wrongly. Latency is unchanged, and the p99 outliers that the clock round had on the busy machine did not appear.
The median of server CPU is 11% higher, but inside the range of 0.3.0, so a cost of that size is neither shown nor excluded. The windows are short,
the nodes had no AOT cache and were probably still compiling, the cluster is not aged, and the rate is well below capacity.
