# One handler that held the interpreter's lock stalled every Python worker

Found by an independent tester, a model, at feafd355d. A regression of b1c34e871.

Status: fixed

**How it showed.** A handler evaluated a slow regular expression outside a step. Four workers stalled within 3.1 s.

**Cause.** A stalled worker released executing tasks without a step, including the one that held the lock, and the next worker executed it.

**Fix.** That part is undone: executing tasks stay. The sidecar cannot tell which of them holds the lock. Releasing them only while some step runs would
still spread the stall on every busy worker.

**Cost.** Handlers that were executing when the stall began wait for its end. Queued and later tasks still go to other workers.

**Test.** `CreditTest.executingHandlerStaysWithAStalledHost`, which replaces the test of the opposite rule.
