# A timeout is postponed although cluster time may not lag

Found by a reviewer, a model, at 406361c6.

Status: fixed. See [the causes](../confirmed-deadlines.md#postponements-without-a-lag).

## Promise

P7: at or after its deadline, a timeout wins. The only exception is a wait that opened while cluster time lagged, which needs one of
the combinations of faults that docs/guarantees.md lists.

## How it showed

The simulator of 0.3.0 allowed a deadline to move only in seeds with such a combination. 42e903a7 allowed a postponement in every
seed with a suspension. With the earlier bound:

| Build | Scenario | Failed seeds | Postponement |
|---|---|---|---|
| 0.3.0 | `suspended-survivor` | 0 of 750 | |
| 406361c6 | `suspended-survivor` | 16 of 743 | 7 to 422 ms |
| 406361c6 | `stopped-clocks` | 11 of 556 | 1 to 26 ms |
| 406361c6 | `mixed` | 2 of 563 | 78 and 416 ms |
| 406361c6 without e784f310 | `suspended-survivor`, and those two seeds of `mixed` | 0 of 752 | |

A worker ran throughout each failed seed. In `suspended-survivor` 22, one node is down, one has restarted, and the third is suspended for 458 ms.
`mixed` 134 has no suspension at all: one wall clock is 3 s fast, that node loses power, and another is emptied. So it fails the loosened check too.
At fc54cb42, so did 2 of 2,000 seeds of `mixed` (134, 1603) and 1 of 1,510 of `reconfiguration` (1450), each with a wrong wall clock and a power loss.

## Cause

Since e784f310, a node whose two clocks match no longer dismisses a possible lag. Two survivors that disagree therefore report one, and
a wait that opens meanwhile is postponed by what its partition counts as a catch-up. Reverting that commit brings back the
early timeouts beside a peer whose clocks both stopped. `stopped-clocks` was not repeated without it, and may have another cause.

## Test

`PostponementTest.suspensionOfOneNodeBesideRestartedPeersPostponesNoTimeout` runs a range of seeds, because unrelated changes shift every seed.
`CatchUpTest`, `CatchUpCounterTest` and `WorkerTimeTest` have a test for each cause.
