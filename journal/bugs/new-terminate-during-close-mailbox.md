# A termination during `closeMailbox` bypasses the policy for unread events

Found by an independent tester, a model, at e02860d.

Status: fixed

## Promise

DEAD-1 and CHILD-7: an event that no handler received is discarded or forwarded as its workflow
declares, and the follow-up run gets all events in order (docs/concepts.md, Unread events).

## How it showed

A workflow has `discardUnread(scan)` and `forwardUnreadTo("refund")`. Its run has 300 unread payments
and 29,700 unread scans when the handler calls `closeMailbox`. The worker is killed after five pages,
before the call returns, and the run is terminated.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/terminate-during-close-mailbox.py
```

| Termination | Runs | Payments | Scans |
|---|---|---|---|
| Between two pages | 2 of 2 | 250 forwarded, the first 50 dead letters | 24,750 discarded, 4,950 dead letters |
| Before the call (`CONTROL=1`) | 1 of 1 | 300 forwarded | 29,700 discarded |

The dead letters have the cause `unread`, so the node knows that no handler received them. No event is
lost, but the follow-up run gets only the later payments. A mailbox above 1,000 events or 1 MiB has pages.

## Cause

Two classes disagree on one state. `DeadLetters.getCause` treats the events of a read with
`drain_incomplete` as unread. `LastReads.abandonRead` counts them as dead letters, and
`UnreadEvents.getState` and `applyPolicy` see them as read, because `Waits.closeMailbox` has removed them
from their queues.

## Fix

From version 3, an unfinished `closeMailbox` counts the drained events that the policy does not discard.
If the run closes then, they are unread: the policy decides their state, and the forwarding starts at the
first of them. The close still rewrites no event. A policy that a new build declares between two pages is
ignored, because the count depends on it.

## Test

`DeadLetterTest.terminationBetweenPagesOfCloseMailboxAppliesTheUnreadEventPolicy` failed without the fix.
The tester's script exits with 0.
