# A send that Python reported as refused reached a key's next holder

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** The first node was paused, and the second answered `event_closed`. The call raised
`RequestRefusedError`, and the resumed node gave the payment to the next holder.

**Cause.** The client copied the Java rule that `run_closed` and `event_closed` settle an attempt in doubt. That rule
rests on attempts that expire, and an HTTP request does not.

**Fix.** No refusal settles an attempt. The CLI's bulk commands and `cluster init --wait`, and the console's send dialog
and bulk actions, had the same mistake. [The HTTP clients](../http-client-doubt.md) has the options.

**Test.** `test_refusal_does_not_hide_an_unknown_attempt`. It fails on 0.4.0. The tester's script exits with 0.
`AttemptsInDoubtTest` and `ConsoleTest.aRefusalDoesNotSettleAnUnansweredSend` cover the CLI and the send dialog.

**Cost.** A send whose first attempt is unanswered and whose retry is refused ends as unknown.
