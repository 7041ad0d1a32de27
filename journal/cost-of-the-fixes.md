# What the fixes cost together

`scripts/bench-local --runs 300000 --rate 30000 --duration 20s` on an idle AMD EPYC machine of 32 cores. The two commits
alternated, three runs each. No send was refused or answered wrongly.

| Commit | Node CPU per send, µs | Worker CPU per send, µs | Ack p99, ms |
|---|---|---|---|
| e02860d, before the fixes | 155, 129, 125 | 33, 34, 29 | 87, 67, 66 |
| bf3837bc | 142, 112, 133 | 43, 38, 46 | 92, 26, 33 |

Only the workers' difference exceeds the noise. Later fixes are not included; the removal of `ThreadLocal` values
after each job costs workers more.
