# The simulator left out seven combinations of faults

Found by a model, from reading docs/testing.md. Most had been excluded after a failing seed.

| Combination | Now |
|---|---|
| A volume snapshot or a corrupt file, without a peer that knows of the lost data | Injected at any time, and in `restored-volume`; [the node is unverified](replication-01-volume-rollback.md) |
| Data loss on a majority while the survivor lags, or during a move | `missing-volumes`; [the group waits](replication-03-emptied-majority.md) |
| The same beside a removed replica | No longer avoided in `missing-volumes`, `damaged-majority` or `lost-majority` |
| The same on all voters, or together with a destroyed node | Only in `lost-controllers` and `lost-majority`. The recovery that must follow may lose data, so no promise could be checked |
| Volume snapshots of a majority at once | Left out: [no fix is possible](replication-01-volume-rollback.md) without a witness directory |
| Three combinations of clock faults | See [the list](../../docs/internals/simulator.md#faults) |

The random schedule no longer damages a majority, since that now needs an operator.

**Test.** Without the rule for lost voters, 9 of the first 100 seeds of `missing-volumes` fail, and each seed of `damaged-majority` that ran. With it, 1,200 seeds of each pass.

The first check of `damaged-majority` failed 5 of 400 seeds wrongly: it expected some group to stop, although a move had replaced a damaged voter. It now names each group that must stop.

## The three clock combinations

Each was put back at 6b4c81d0, in `mixed` from seed 7,100,000, with a build that drew only clock faults, kills, suspensions and power losses.
The control with all exclusions passed 250 seeds.

| Combination | Result | Why no system passes | Now |
|---|---|---|---|
| Any number of wrong wall clocks | 3 of 250 break P6: 7100046, 7100048, 7100085 | In each, all three nodes lose power after two got a wrong wall clock. Exchanging right and wrong clocks gives the same readings at another true time | Two wrong clocks of five are injected, unless the seed may remove a node |
| A wrong clock that persists after a restart of all nodes, with a node down | 2 of 250 make no progress: 7100108, 7100171. None is early | Two nodes that are 3 s or an hour apart cannot tell which is right. Any time that they choose is early or late by that much in one case | Errors of up to 0.45 s persist |
| A backward step that cancels a suspension | 500 pass, but the coincidence is rare. If it is forced once per seed, 1 of 250 is 66 ms early: 7100085 | The only worker restarted and the third node was cut off, as in [the second pair of executions](replication-08-early-after-suspension.md) that look alike | Left out |

With the two narrower exclusions, 2,000 such seeds from 7,200,000 pass at 636db9f8.

## Exclusions that the list lacked

An independent checker, a model, found four more in the code. Each ran at 8bf1b795, in a build that drew those faults more often.

| Combination | Result | Now |
|---|---|---|
| Two destroyed nodes with five replicas | 400 seeds of `mixed` pass | Injected |
| The removal of several nodes | 400 of `mixed` and 700 of `reconfiguration` pass | Injected |
| Damage to the disk of a node that is down or starting | 800 of `mixed` pass | Injected |
| Faults of up to 5 s during a recovery | 100 of `lost-majority` pass. 1 of 600 of `damaged-majority-with-faults` shows [a bug](new-recovery-ignores-replaying-survivor.md) | Left out |

With the first three together, 80 seeds of `large-cluster` pass. Two clock combinations were tried again, and are still unsafe:
any number of wrong wall clocks breaks P6 in 3 of 150 seeds, and a persistent error stops progress in 2 of 150.
