# Independent check of deploys, upgrades and operator commands

The check used real processes, and judged them by what clients and steps logged outside Mailrun.
Each row is one run.

## Steps and order, at 8c6483f

For 10 minutes, about 50 runs a second each got 30 pipelined sends and ran three or four steps of up to 4 s. One step
changed under a version marker during the run. There were 18 graceful node restarts and 50 graceful worker
replacements, and twice a node was added, drained and removed.

| Killed workers | Runs | Repeated steps | Misordered, parked, or with both branches |
|---|---|---|---|
| 0 | 29,178 | 0 | 0 |
| 577 | 29,219 | 9,306, all from killed workers and with unchanged keys | 0 |

## Version 1

The engine of 7311692 and that of 6db081e gave equal results for 5,000 seeds of 400 steps from the
former's `EnginePropertyTest`, and equal hashes of the store after every tenth step. Partition metadata
was not compared.

`scripts/test-upgrade` failed only because the checker applied version 2's dead-letter rule to all
runs. One trace has 64 violations under that rule, 78 under version 1's, and none with the upgrade window.

## Operator commands under load, at 6db081e

| Case | Result |
|---|---|
| Concurrent `init`, `backup`, `restore`, `recover`, holds and settings; repeated restores | No acknowledged send was lost, and no refused one stored |
| Concurrent re-sends and acknowledgements of 30 dead letters | At most one copy each. Acknowledging a dead letter after its re-send succeeds and changes nothing |
| Nodes with different retention flags | The largest values apply |
| An unforked copy; the directory of another node or of a fork; `fork` on a running node | Refused |
| An old snapshot copied over a node while another is down; an emptied node | Nothing lost |
| All disks nearly full, then full, with restarts | Nothing lost |
| At a14d289: a fork with overdue waits; a worker that outlives a restore; an upgrade with retention flags | Timeouts stay held until released; it attaches again; the largest values apply |
| A second fork with the same name | A node halted; see [identity](identity.md#two-forks-with-one-name) |
