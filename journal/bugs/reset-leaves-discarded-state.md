# A reset left a dead letter, a closed name and a status value of discarded entries

Found by independent testers, models, at d1846202.

Status: fixed

**How it showed.** An event that the repaired step processed stayed an `undecodable` dead letter. A name stayed closed
if `closeMailbox` had preceded its wait. The status value of the failure stayed. A dry run answered `resettable`
although a key refused the reset.

**Cause.** The marker of a step's decoding error precedes the step, and was kept. The prior state of a name included the
mailbox. The status value had no position. A dry run did not ask the keys.

**Fix.** The position moves before such markers, unless a parallel step keeps its result. The prior state is that of the
name alone; entries of 0.4.0 keep the wrong one. A status value from the position on is removed; the one before it is
not stored. A dry run makes the claims without a grant.

**Test.** `ResetTest.decodingErrorIsWithdrawnWithItsStepOnly`, `statusValueIsRemovedOnlyIfItFollowsThePosition`;
`KeyResetTest.bufferedEventReachesANameThatTheResetReopens`, `dryRunGetsTheAnswerOfTheKeyAndTakesNothing`.

**Cost.** The dry run of a run with keys takes as long as its reset. A record with a status value has one more number.
