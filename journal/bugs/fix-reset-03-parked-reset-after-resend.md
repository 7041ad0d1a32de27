# The reset of a parked run ignored re-sent events

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: fixed

**How it showed.** After its undecodable payment was re-sent, a parked run was reset without force, and waited for a
payment that it could never read.

**Cause.** `ResetPlan.planRewind` checked only the discarded entries.

**Fix.** It needs force after a re-send, as for a failed run, and if the re-send of a discarded read has an unknown
outcome.

**Test.** `ResetTest.parkedRunWithAResentEventNeedsForce`.

**Cost.** The plan reads the events of the discarded entries.
