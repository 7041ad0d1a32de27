# What the fixes cost together

`scripts/bench-local --runs 300000 --rate 30000 --duration 20s` on an idle AMD EPYC machine of 32 cores. The two commits
alternated, three runs each. No send was refused or answered wrongly.

| Commit | Node CPU per send, µs | Worker CPU per send, µs | Ack p99, ms |
|---|---|---|---|
| e02860d, before the fixes | 155, 129, 125 | 33, 34, 29 | 87, 67, 66 |
| bf3837bc | 142, 112, 133 | 43, 38, 46 | 92, 26, 33 |

Only the workers' difference exceeds the noise. Later fixes are not included; the removal of `ThreadLocal` values
after each job costs workers more.

The scheduler's fixes under overload, by the same method with `--rate 150000`. No send was answered wrongly, and no difference
exceeds the noise.

| Commit | Acknowledged sends a second | Ack p99, ms |
|---|---|---|
| fdc94c25, before them | 44,023, 56,710, 64,583 | 2,146, 152, 150 |
| 6952bd7f | 63,256, 57,693, 64,867 | 147, 183, 151 |

The reservation of credits, the paged replay and the draining of sessions, by the first method. No difference exceeds the noise.

| Commit | Node CPU per send, µs | Worker CPU per send, µs | Ack p99, ms |
|---|---|---|---|
| 8bf1b795, before them | 139, 123, 110 | 44, 47, 37 | 46, 33, 31 |
| 72549402 | 126, 105, 127 | 46, 36, 40 | 32, 25, 41 |
