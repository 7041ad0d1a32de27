# How wait outcomes and timers are recorded

## Problem

An event and the timeout of its wait can arrive within a millisecond of each other, and a million
waits can expire together. Each wait needs one outcome that does not depend on how far behind the
timer service or the workers are. The engines below were read about, not run, so this decision
rests on their designs and on tests, not on timings.

## What is recorded

| Option | Used by | Why not |
|---|---|---|
| The event and the timer are separate history items, and the SDK picks the winner | Temporal, Restate, Azure Durable Task | The server does not know who won, so it cannot refuse a late payment in the same step. The losing wait can also swallow the next event |
| The outcome, decided by whoever writes first | DBOS, Inngest, Cloudflare | The winner depends on when a worker or queue gets there. An on-time event behind a backlog can lose, or a late one win |
| **The outcome, decided by comparing log time with the deadline** | Mailrun | Chosen |

A wait is one history entry. It holds the deadline, the resolution and the sequences of its events.
Resolving it removes the timer, advances the name's queue and, with `closeOnTimeout`, closes the
names, all in one command.

## Who fires the timer

| Option | Consequence |
|---|---|
| A "fire" command decides the timeout | A late event that precedes the command in the log wins, so backlog changes outcomes |
| The state machine expires all due waits whenever log time advances | One entry does unbounded work, and every replica must scan the timer index deterministically on its event loop |
| One "expire up to T, at most N" entry | Bounded, but the scan is still part of applying, with its cold reads, on all replicas |
| **Every command first expires the overdue wait of its own run** | Chosen |

Once log time passes a deadline the outcome is fixed, because no command can see the wait open.
`ExpireWait` is a command that does nothing else. Only the leader scans, off the loop, and it
proposes these at its own pace. A repeated or premature one changes nothing and writes nothing. The
price is one small command per timeout in the log, where the third option has one per batch.

## Edge cases

- **Zero timeout.** A relative deadline is the upper bound of cluster time plus the timeout, while
  log time is the lower bound. A zero timeout would then stay open for the width of the interval,
  and resolving it at once would record it before its own deadline. Its deadline is log time instead.
- **A wait on closed names.** Without a deadline nothing could end it. Parking the run was the other
  option, but no deployment would repair it. It times out at once. With a deadline it waits, because
  a timeout is never early.
- **Cancellation against unread events.** Delivering the cancellation first is prompter, but whether
  an accepted payment is read would then depend on how fast the worker was. The event wins. The
  mailbox is closed, so the delay is bounded.
- **History above the quota.** Refusing the commit would execute its step again on every retry. The
  commit is recorded and parks the run.
- **Follow-up runs.** Events are forwarded one at a time, so a follow-up handler that closed its
  mailbox after the first would turn the rest into dead letters. It is not dispatched until the last
  has arrived.

## A wrong guess

Deduplication at the receiver seemed enough for run-to-run sends. It makes acceptance idempotent,
but not refusal. The simulator found a sender that recorded `run_not_found` while an attempt of its
crashed leader was in flight; the receiver then started and accepted that attempt. `quota_exceeded`
had the same gap. Each attempt now carries the time of the sender's commit. A run that started after
that time counts as absent, absence is final only once the receiver's log time has passed it, and a
quota refusal is remembered for it. The property tests had missed this because they deliver both
attempts before the answer is recorded.
