# Sends between runs are bound to an instance

## Problem

0.3.0 promised that a run-to-run send counts as made when its sender records it, so that a receiver which starts later is not found.
It compared the send's stamp with the receiver's start time. Those come from two partitions' logs, and a correction of time or a
suspension leaves them unordered. Successive fixes added a rewind flag, epochs and a measured correction, and three tests still failed in both
directions: a send [missed an earlier receiver](bugs/new-send-misses-earlier-receiver.md), or
[reached a later one](bugs/new-suspended-sender-reaches-later-receiver.md). The first note proves that no rule at the delivery meets both halves.

Only one half matters to a program. A handler that sends to a run which it knows to exist must find it. Nothing can depend on missing a run that
starts while the call is in progress, and a client's send has no such rule. So the promise is now a client's: a send takes effect between its call and its return.

## Options

| Option | Result |
|---|---|
| Store the epoch of the commit with the send | Not built. The proof above covers it |
| Delete the comparison, and nothing else | It also kept a retry away from the successor of a purged receiver. Planted in `run-sends`, this failed 28 of 60 seeds, with events stored twice |
| Look the receiver up by a command in its log | Not built. It would reuse the backup gate and the fork positions as they are, and cost the receiver an entry and an fsync |
| Look it up before the sender's commit is proposed | Not built. It saves the entry, but an unavailable receiver would hold up the commit and the step results in it, so it needs the next option as a fallback |
| Read the instance ID linearizably, log it, then deliver to that instance | Chosen |

`Addressees` has the argument. No attempt leaves before the binding is committed, so a refusal by the lookup is final without any fence.

## What else had to hold

| Case | Rule | Without it |
|---|---|---|
| The bound receiver is purged | The answer is unknown, with no comparison of times. A send to a run that never existed is now `run_not_found` after any delay; it used to be unknown after half of the retention | The second option above |
| The receiver is closed at the lookup | The lookup refuses, unless the run has the reference ID. Otherwise a purge in the next milliseconds makes a plain refusal unknown | 5 of 60 seeds of `run-sends` |
| A backup | Lookups are refused during the window. One could name a run that started after its partition's snapshot, in a sender whose snapshot follows. A read is atomic, so it needs no drain | 7 of 60 seeds of `send-across-backup` |
| A fork | The answer has the receiver's log position, like that to a delivery | `DeliveryDependenciesTest.forkMustVerifyALookup` |
| A quota refusal | Its cause can vanish within one instance, so the stamp and the fence stay | `sendRefusedForTheQuotaIsNeverAcceptedLater` |
| Child starts, forwards, re-sends with a start | They create their receiver, and keep the fence. Stamps no longer include the possible lag, which only the comparison needed | `DeliveryFenceTest` |
| A send that is pending at the upgrade | See below | `EarlierDeliveriesTest` |

The first plan kept the fence for sends that version 3 had committed. But partitions switch one by one. A sender at version 3 renews a fenced stamp at any age, so a
receiver at version 4 would have let it reach a successor. Instead a partition at version 4 defers every unbound attempt, and one at version 3 answers no lookup.
Once a lookup is answered, no old attempt can take effect any more. Only one that was stored earlier remains. It is a duplicate if its receiver still exists, and
otherwise unknown by the old rule of half the retention, which is in the migration module.

## A scenario that could not fail

`run-sends` passed 600 seeds, and then also 60 of 60 with the binding removed. The first guess was that retries ended at the purged receiver and never met its successor.
That changed nothing. The scenario had lost no answer at all: it edited the responses of a frame, which a node holds in serialized form by then. Plant the bug before you count the seeds.

## Cost

One read and one log entry for each send. Three nodes of `mailrun dev`, one worker and the driver shared three cores of a busy machine. Each sender
sent to its own receiver in a loop, and the time is that of the handler's call. The builds were 241a7cf4 and its parent, alternately, three times each.

| Load | Measure | Before | After |
|---|---|---|---|
| One sender, 1,000 sends | Median, ms | 4.6, 4.9, 5.0 | 6.2, 6.4, 5.3 |
| | p99, ms | 14, 15, 16 | 19, 17, 16 |
| 200 senders, 30,000 sends | Median, ms | 37, 34, 40 | 57, 57, 55 |
| | Sends a second | 3,906, 4,378, 3,624 | 2,930, 2,847, 2,994 |
| | CPU of all nodes, µs a send | 678, 598, 727 | 919, 947, 899 |

That is about 1.3 ms unloaded and 36% more CPU, close to the step from three entries to four. The nodes had run for seconds, so the CPU figures include compilation.
Sends of clients, child starts and outcomes do not take this path.

A sender could keep its last binding, or take a child's from its start, and look up only after a miss. That was not built: a miss would then have to be told
from a purge of a receiver that stored the event, which is the ambiguity that the lookup removes.
