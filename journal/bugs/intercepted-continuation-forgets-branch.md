# A `continueAsNew` that delivers a cancellation forgets the discarded branch

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** A reset run was cancelled, and its `continueAsNew` threw the cancellation. The handler then executed the new branch of a refund whose old branch the reset had discarded.

**Cause.** The commit deleted the version constraints before the state machine had decided to keep the generation.

**Fix.** They are deleted only once the generation has changed, or the run has closed other than by a failure.

**Test.** `ResetVersionTest.continueAsNewThatDeliversACancellationKeepsTheDiscardedOperations`.
