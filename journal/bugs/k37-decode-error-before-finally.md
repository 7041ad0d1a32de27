# A run stayed parked after its decoding fix, if a step had followed the error

**Found by:** It was a known issue of 0.4.0.

**How it showed:** A step in a `finally` block committed the marker of the error, so fixed code got the error again. Only a termination ended the parking.

**Cause:** These handlers write the same history, of a wait, the error and the step `notify`, and then fail with the same exception:

| Handler | Fixed code must |
|---|---|
| `try { payload } finally { notify(done) }` | Take the step as executed |
| `try { payload; notify(paid) } catch (e) { notify(invalid); throw e; }` | Execute it again |

**Fix:** A replay that ignores the marker would skip `notify(paid)`, so the deploy alone still does not resume the run. Its failure now names a reset to the error, which accepts a parked run, withdraws the dead letter, and has the `--force` that the step needs.

**Test:** `StepReplayTest.resetLetsFixedCodeDecodeAnEventWhoseErrorHasPassedAStepInFinally`. The test of a resumption without an operator is still expected to fail.

**Cost:** None.
