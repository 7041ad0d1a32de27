# A timeout changed a Python step's context variables

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A plain step saw the handler's tenant and rounding. A timed or parallel one saw the defaults.

**Cause.** A plain step ran in the handler's context, and others in an empty one. A plain step's changes also reached
the handler, but not its replay.

**Fix.** Each attempt runs in its own copy of the handler's context, with a copy of the context of `decimal`.

**Test.** `test_each_attempt_has_a_copy_of_the_context_variables`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** None.
