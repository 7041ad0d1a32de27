# After a correction of time under a hold, a later hold reopened a closed name

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** 7 of 7 runs accepted a payment 6 s after their closing time.

**Cause.** `held_through` kept the wrong time, so the name had no timer, and the release had a lower time than it.

**Fix.** Holds are told apart by number. A rewind limits `held_through`, and starts the sweep. See
[closings-under-holds.md](../closings-under-holds.md).

**Test.** `EventDeadlineTest.nameClosesBetweenTwoHoldsAfterACorrectionOfTime`, `holdDoesNotReopenANameWhoseTimerIsLate`.

**Cost.** A run with a closing time is stored once more in each hold in which it gets a command.
