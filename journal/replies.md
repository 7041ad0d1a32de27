# Replies, event deadlines and stopping children

A trial application needed 40 lines and an extra run to answer a change of address with a yes or a no.
It could not refuse changes after a cut-off unless the handler happened to wait for them. And a child
could be neither cancelled nor awaited with a timeout. Only the chosen designs were built; the others
were rejected by argument, and have no figures.

## Replies

A request is a send, and then a query that waits. The send's result carries an address: run ID, instance,
sequence and reference ID. Because the wait needs nothing else, sends to a key's holder got replies
with one query parameter. The reference ID also lets a token with only the `send` right read
the reply to its own event, and no other. The leader keeps the waiting queries by run and sequence, so a commit
wakes only those of its events. A woken query does not confirm the leadership again: it did so before
the wait, and the change that woke it is committed.

| Where the reply is stored | Verdict |
|---|---|
| In its history entry, with a pointer from the event | The first plan. But `reply(x); return continueAsNew(next)` is one commit, so the most common loop would expire every reply before anybody could read it. Every task would also carry replies that no replay needs |
| The same, and a continue-as-new copies the replies of its own commit | Loses a reply that a step separates from the continue-as-new, whenever the sender's query is slower than the worker |
| In the event | Removal has to scan and rewrite the pages of events |
| **In a list of its own, with its number in the event** | Chosen. The last 8 are in the record, and earlier pages are written once. The number outlives the reply, which tells `expired` from `none` |

A generation's replies are removed one to two minutes after its end. Two counters and one time do that, so a run
that continues as new after every event costs one purge a minute, and delays no removal.

The simulator's first run failed in 10 of about 55 seeds. Its nodes may allow only 4 to 16 long polls, requests that
no handler answers held them all, and so replies that already existed could not be read. Real nodes
have the same limit, only higher. A reply query that finds it full is now an ordinary read, and is refused only if the reply is pending.

## Event deadlines

The pending deadlines are a sorted list in the record. Every command closes the due names first, so a send's stamp decides,
as it does for a wait. A wait without a timeout gets the closing time of its last name as an ordinary
deadline, which needed no new timer logic.

Holds were the hard part.

1. Without a timer, a cluster hold would reopen every name that no command had touched since its time. So the
   run's one TIMERS entry also covers the next event deadline.
2. A held entry is overdue and ignored, which would hide the deadline of a sleep, and sleeps are never held. The leader's
   queue cannot serve an entry at another time than its key has. So a deadline that passes during a hold gives up the entry.
3. That left hold, release, hold again, with no command in between: the name stayed open. I judged that too rare to
   matter. The scenario hit it in 4 of its first 35 seeds, since it begins with a hold. The partition now stores the time of its last
   release, and the run compares that with the time at which it gave up its entry.

A run may have 256 pending names. More park it, because a refused commit would repeat its step.

## Children

Cancellations and close policies are one kind of outbox message, sent in batches of 256. Each names
the instances of the parent and the child, so a delayed attempt reaches no later run, and a worker's token cancels nothing but its run's
children. `cancel()` is a marker, and does not suspend the handler; 10,000 calls are one commit.

The policies must outlive `continueAsNew`, so the history cannot hold them, and a plain list in the record would grow without
bound. The record holds up to 32, and an outcome removes its own. Older ones are a stack of external pages, which
purges read back after the close, skipping the children whose outcomes have arrived. A parent that never closes keeps those pages, as it keeps the outcome events.

`outcomeKey()` is looked up by identity, because two children with one run ID have equal keys. An outcome ends one
wait, like an event: returning it from every wait would make a loop over several children spin on the first.

## Measurements

Three nodes, the workers and the client shared three cores of a machine with a load average of 40. One request at a time, one run of the
program; 500 samples for requests and 200 for the rest. The million runs were waiting for an event.

| p50 / p99 in ms | A few thousand runs | A million runs |
|---|---|---|
| A send alone | 1.2 / 5.1 | 1.1 / 4.9 |
| A send, and `awaitResult` of the run that it completes | 2.5 / 7.9 | 2.6 / 6.9 |
| `request` | 2.9 / 7.9 | 2.6 / 9.4 |
| The same over HTTP | 4.1 / 9.3 | 3.2 / 9.1 |
| A duplicate `request` | 1.7 / 7.1 | 1.7 / 3.5 |
| `awaitReply` of an existing reply | 0.3 / 0.8 | 0.4 / 1.0 |
| `request` with a reply of 1 MB, 30 samples | 14 / 46 | 10 / 18 |
| 1,500 requests in a row to one run | 3.0 / 9.5 | 2.8 / 8.1 |
| From the time of `closeEventAt` until the waiting run has completed | 6 / 14 | 5 / 11 |
| A send closes the parent, until its child is terminated | 5.6 / 16 | 5.6 / 12 |
| A send, `cancel()`, the child's end, `outcomeKey()`, the parent's end | 10 / 18 | 11 / 26 |

| Once, in seconds | A few thousand runs | A million runs |
|---|---|---|
| 2,000 concurrent requests to one run, which commits once for each | 4.1 | 2.9 |
| A close policy on 10,000 children | 1.4 | 1.4 |
| `cancel()` on 10,000 children | 2.0 | 1.8 |

`mailrun reply` took 0.8 s among the million, including the start of its JVM. The main job was not timed before and after; a run that uses none of this stores no further byte.

## Checks

| Planted bug | Scenario | Failing seeds of 16 |
|---|---|---|
| A commit wakes no query | `replies` | 12 |
| Event deadlines have no TIMERS entry | `event-deadlines` | 16 |
| A close drops the policies in the record | `child-policies` | 16 |

The three were planted in one build. A worker of 0.3.0 got no task of a run that had replied, and did get that of a new run. The SDK of
0.3.0 read histories with all three markers, whose kind it shows as `unrecognized`.
