# A lost attempt of a command outlives its run or its token

Status: fixed. From 0.4.0, a run retention below 2 s and the SDKs of 0.1.0 and 0.2.0 are refused. See [old binaries](../old-binaries.md). The expected failures that this note names are gone.

Found by a developer, a model, in unit tests. Status: fixed, but for the cases at the end.

**How it showed.** A delayed attempt of an answered start or termination arrived after the purge of the run, and started or
closed a later one. A release that was delayed for over 10 minutes ended a later hold.

**Cause.** An attempt was valid until the deadline of its request, whatever the retention of the run or of the token.

**Fix.** An attempt of a client's start, cancellation, termination or hold is valid for half of that retention. Retries
keep the expiry of the first attempt that is in doubt. `ALREADY_EXISTS` for a closed run has its remaining retention,
and settles a lost attempt only if the run outlives it by half of its validity. Otherwise the client retries.
Each attempt names the retention that its expiry needs. A node whose setting is shorter refuses it, and the client fetches the map.

**Test.** `AttemptExpiryTest`. It replaces three engine tests that were expected to fail, since the engine never gets an expired attempt.

**Cost.** With a retention below twice the timeout, a lost attempt ends as unknown sooner. So may a start that loses an attempt at the end of
a run's retention.

**Still open.** The validity is at least 1 s, or ordinary latency would fail every command; its test is expected to fail.
A released SDK sets no expiry on these commands, so a node cannot tell a delayed attempt from a new one: a client that is idle for 3 s and
then starts a run delivers the same bytes at the same time, and must be served. So no fix can make this test pass:
`ClientSessionTest.startOfAnEarlierSdkThatIsDelayedBeyondTheRetentionIsRefused` is expected to fail.
