# The simulator left out seven combinations of faults

Found by a model, from reading docs/testing.md. Most had been excluded after a failing seed.

| Combination | Now |
|---|---|
| A volume snapshot or a corrupt file, without a peer that knows of the lost data | Injected at any time, and in `restored-volume`; [the node is unverified](bug-replication-01-volume-rollback.md) |
| Data loss on a majority while the survivor lags, or during a move | `missing-volumes`; [the group waits](bug-replication-03-emptied-majority.md) |
| The same beside a removed replica | No longer avoided in `missing-volumes`, `damaged-majority` or `lost-majority` |
| The same on all voters, or together with a destroyed node | Only in `lost-controllers` and `lost-majority`. The recovery that must follow may lose data, so no promise could be checked |
| Volume snapshots of a majority at once | Left out: [no fix is possible](bug-replication-01-volume-rollback.md) without a witness directory |
| Three combinations of clock faults | See [the list](../docs/testing.md#faults) |

The random schedule no longer damages a majority, since that now needs an operator.

**Test.** Without the rule for lost voters, 9 of the first 100 seeds of `missing-volumes` fail, and each seed of `damaged-majority` that ran. With it, 1,200 seeds of each pass.

The first check of `damaged-majority` failed 5 of 400 seeds wrongly: it expected some group to stop, although a move had replaced a damaged voter. It now names each group that must stop.

**The three clock combinations stay out**, by reasoning and without a new run:

- With half of the wall clocks wrong alike, exchanging the right and the wrong half gives the same readings at another true time.
- After a restart of all nodes, two of three that disagree cannot tell which one the absent node supports. They must wait.
- A suspension that a backward step cancels is [a stop of both clocks](bug-replication-08-early-after-suspension.md), and the simulator's workers restart too.
