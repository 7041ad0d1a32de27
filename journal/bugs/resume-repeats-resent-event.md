# A resume processes an event that was re-sent

Found by a model that read the code, after the fixes of resets for 0.5.0. A test confirmed it.

**How it showed.** A step could not decode an event, and its run parked in place of failing. The operator re-sent the dead letter to
another run, and resumed. The step got new attempts, so fixed code would process the event a second time.

**Cause.** Only a reset checked for re-sent events.

**Fix.** The resume keeps the failed step if one of its undecodable events is, or may be, at another run. Its answer names the forced reset.

**Test.** `ResetTest.resumeKeepsAStepWhoseUndecodableEventIsResent`.
