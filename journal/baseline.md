# The baseline

The tag `baseline` is commit `93c871b`, the first on which `mailrun bench` ran the main job at full
size. The job itself had worked two commits earlier (`97bd1b7`, 20,000 runs). Later versions are
measured against the tag.

```sh
make build
RESTART=1 scripts/bench-local --runs 1000000 --rate 10000 --duration 60s
```

Three nodes of 2 cores each, two workers of 3 cores, and the generator on 4, on one 32-vCPU AMD EPYC
virtual machine with one ext4 disk. Builds used the other 16 vCPUs. One run.

| Figure | Value |
|---|---|
| Starts while loading | 22,822/s |
| Acknowledged sends | 10,023/s, 601,405 in all, 90,524 of them duplicates, none refused |
| Ack p50 / p99 / p99.9 | 9.0 / 62 / 123 ms |
| Send to handler p50 / p99 | 9.3 / 64 ms |
| Handler backlog, first / last / maximum | 69 / 61 / 248 |
| Server CPU per send, all three replicas | 319 µs |
| Worker CPU per send | 71 µs |
| Check | 1,021,634 runs, 595,926 events, no wrong answer |
| Check after `kill -9` and restart of all nodes | The same counts, no wrong answer |

At 30,000 sends/s with 100,000 runs the baseline was saturated: it acknowledged 29,356/s with a p99
of 557 ms, and the handler backlog grew by 11,000 a second. [cpu-per-send.md](cpu-per-send.md) starts
from there.
