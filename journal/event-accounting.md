# Accounting for events that a handler read

## Problem

Version 1 treated "read" as "acted on", and moved dead letters with two client requests. On one node of
commit 7311692, a dead letter was accepted by two runs, a second order's `installment-1` was dropped as
a duplicate, and `mailrun_dead_letters` showed 1 for 50 letters. Engine tests showed the rest: events of
a failed run stayed `read`, and a child's instance ID depended on when its start arrived.

## The last read

| Option | Result |
|---|---|
| At a failure, scan the history backwards | Free until then, and covers version 1 runs. But it is unbounded, loads step results, and ends at a continue-as-new. Not built |
| Record the read, and rewrite its events at a failure | `closeMailbox` can return 100,000 events, so dead letters would appear some time after the close. Not built |
| Record the read, and derive the state | Chosen. Closing rewrites nothing, and a waiting run stores no extra byte |

A send and a commit (a step and the next wait) on 100,000 cached runs, engine only, alternating in one
JVM on a shared machine after one warm-up pair: version 1 took 2,273, 2,207, 2,153 and 2,895 ns of CPU,
and version 2 took 2,261, 2,503, 2,228 and 2,316 ns. The difference is within the noise.

Continue-as-new does not end a read, because a handler can pass an event to the next generation and
fail there. Its payloads are therefore deleted at the next event wait. Two cost tests expected the
earlier deletion and were changed. An event that was read under version 1 keeps that version's rule.

## Re-sends

The source records the target before the first attempt, and has a delivery stamp like a run-to-run send,
so that a refusal holds for attempts still in flight. Re-sends have negative delivery IDs: an open run
can commit a send while a re-send is in flight, and one counter would give it the re-send's answer.

The first design answered `UNKNOWN` while pending, so that clients would repeat the command with no new
code. But a client takes `UNKNOWN` for a lost leader and suspends the partition's route. The answer is
now `OK`, and the client repeats it with backoff. Each repetition is a log entry, which is acceptable
at an operator's rate.

A run beyond its retention would be deleted with its last re-send, before the caller read the answer.
So a re-send restarts the retention.

## A child's identity

| Derived from the parent's instance and | Result |
|---|---|
| The delivery ID | After a restore, senders repeat events in another order, and each child gets another's number |
| The child's run ID | A reused ID repeats the earlier child's idempotency keys |
| The run ID and a stored counter | Two more keys for each child, for the parent's life |
| The run ID and the number of its outcomes in the mailbox | Chosen. The reference IDs are there already; a search takes one lookup for a new ID |

It assumes, as every delivery does, that the sender records the answer within a run retention.

Outcomes keep their event name, so released workers still receive them. The SDK selects the outcome by
the instance ID in its reference ID. A released worker can still get an earlier child's result within
one generation.

Outbox reference IDs are reserved by their form. A second namespace would have refused nothing, but
one mailbox could then show a reference ID twice, and deliveries in flight at the upgrade would need
both lookups.

## Listings

The key has the status before the start time. A key without it would need a migration, and would make
`status=parked` a full scan. A page now merges the statuses of each slot, which costs a seek for each
run in place of a step. That cost was not measured.

## What the simulator finds

Each fix was disabled in turn, and seeds ran in order from 1 on one thread. The seed numbers change
with any change to the simulated code.

| Disabled | Scenario | First failing seed |
|---|---|---|
| All pages of `closeMailbox` are one read | `dead-letters` | 2 |
| A wait records the last read | `dead-letters` | 1 |
| A decoding failure makes a dead letter | `dead-letters` | 1 |
| A re-sent letter is not re-sent again | `dead-letters` | 1 |
| A received event needs force | `dead-letters` | 2 |
| A re-send has a derived reference ID | `dead-letters` | 1 |
| A differing start is a conflict | `dead-letters` | 1 |
| A listing merges statuses | `dead-letters` | 2 |
| A duplicate last forward starts the follow-up | `dead-letters` | 7 |
| A parent selects its child's outcome | `child-reuse` | 1 |
| Continue-as-new discards unread outcomes; later ones | `child-reuse` | 2; 1 |
| Outbox reference IDs are reserved | `child-reuse` | 1 |
| A denied delivery is repeated | `child-reuse` | 2 |

## A refused child that started anyway

One seed in 100,000 (`child-reuse` 14091 at d2448a2) gave a parent a fourth outcome. An attempt to start
a child found the earlier run with that ID, the run was purged 1 ms later, and a second attempt of the
same delivery then started the child. The parent had recorded the refusal.

A run-to-run send had the same fault in three rarer forms: after a purge while time may lag, after a
rewind of log time, and as a forward that started a purged follow-up run again.

| Option | Result |
|---|---|
| Postpone the purge at each refusal | A parent that retries keeps the ID taken forever. Not built |
| Defer starts in the last two minutes of the retention | Built (eaa0b6c) and removed (93e215b). A longer delay still had the fault, and its first version waited forever for a run with a pending outbox |
| A deadline in each attempt | A deposed leader that resumes from a pause would issue a new one, and a rewind revives an old one. Not built |
| A stamp from the sender's log, and a fence at the receiver | Chosen. Its safety needs no clock |

A deleted run raises its partition's fence to the highest stamp that it answered. The fence also stops
unrelated deliveries, which then record a new stamp and lose one round trip. A new stamp of the fence
plus one could starve a distant sender behind a stream of refusals, so it is up to 10 s ahead of time.
A child stores nine more bytes, and the second event for a follow-up run usually needs a new stamp.

Version 2 thereby lost three special cases: "not found" waited for log time to pass the stamp, one
quota refusal also refused earlier sends that would fit, and a run remembered that it preceded a rewind.

The simulator now repeats each outbox command after up to 30 s. Without the fence at deletion, 7
of the first 8 `child-reuse` seeds fail, and so does seed 104 of the rotation; before, one in 100,000 did.
