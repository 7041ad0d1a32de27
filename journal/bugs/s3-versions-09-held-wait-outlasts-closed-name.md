# Under a hold, a wait stayed open although its names refused events

Found by an independent tester, a model, at 9164e0ac. Release 0.4.0 did not have it, since its hold reopened the name.

**How it showed.** 4,000 runs waited, without a timeout, for a name that `closeEventAt` closed 10 ms before a hold of the cluster. 2,641 refused the event and kept waiting.

**Cause.** Such a wait has the closing time as its deadline. The closing preceded the hold and applied, but the hold kept every wait with a name open.

**Fix.** `TimeoutHolds.isHeld` excludes a wait with `ends_at_close` whose names had all closed before the hold. The leader asks that of a record which no command has
prepared yet, so it is computed from the record's deadlines and the hold, and not from the mailbox. A wait with a deadline of its own is held as before.

**Test.** `EventDeadlineTest.holdKeepsAWaitWithoutDeadlineOnlyWhileANameIsOpen`.

**Cost.** None outside a hold. The rule applies from state machine version 5.
