# A re-send could ask to start a run with the ID of a key

Found by `CommandFuzzTest`, when new fields changed its mutations.

Status: fixed

**How it showed.** The outbox built a send-with-start for `mailrun:key:key-2`, which fails validation.

**Cause.** `ResendHandler` lacked the check of reserved run IDs that a start and a send have.

**Fix.** It has that check, so the request is refused before it is recorded.

**Test.** `ResendTest.resendThatWouldStartARunWithTheIdOfAKeyIsInvalid`.

**Cost.** None.
