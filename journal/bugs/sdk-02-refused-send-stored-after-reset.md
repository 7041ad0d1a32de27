# A reset let a send be stored that Python had reported as refused

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A retry got `run_closed`, an operator reset the run, and the paused node then stored the first
attempt.

**Cause.** That of [the send to a key](sdk-01-refused-send-reaches-next-holder.md). A Java retry tells the node of its
doubt, which delays a reset. An HTTP retry cannot.

**Fix.** The call raises `OutcomeUnknownError`.

**Test.** `test_refusal_does_not_hide_an_unknown_attempt`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** As for the send to a key.
