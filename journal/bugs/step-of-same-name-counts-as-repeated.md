# A step of the same name on another path counts as repeated

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** After a forced reset, a `catch` block executed a step with the name of the discarded old branch's step, and the run then took the new branch.

**Cause.** `UnrepeatedEntries.removeOutcome` identifies a step by its name, as its idempotency key does, also after the run has left the discarded history.

**Open.** The entries equal those of `try { reserve } catch {}; notify`, followed by the call, where the latest version is right. Two options were considered, and neither was built. If only a prefix of the discarded history counted as repeated, one new time or result would park the run at every later change, as would the reset of two failed parallel steps. Ending the matching only when a completed step now fails misses a path that a result selects.

**Test.** `ResetVersionTest.stepOfTheSameNameOnAnotherPathDoesNotCountAsRepeated`, which is expected to fail.
