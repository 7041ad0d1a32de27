# A lost task trusts a call that another run has made

Found by a model that read the code, and shown by an independent tester, a model, in 438ca016.

**How it showed.** The old build called `getVersion` only for express orders, and had served one. Its worker was killed during `charge` of a
standard order. The next build made the call for all orders, and the run also executed `charge-v2`.

**Cause.** `BuildChanges.recordsStepStarts` ends once the partition has seen each declared call, and `coversChange` then holds for every run.

**Fix.** The task names the build's changes, and the worker records the start of each step until this run has a version of each. No call of
another run counts, and `called_change_ids` is deleted. Python's handlers use the same code through the sidecar.

**Test.** `VersionChoiceTest.lostTaskDoesNotRelyOnACallOfAnotherRun`, `ResetVersionTest.startOfEachStepIsRecordedUntilTheRunHasAVersionOfEachDeclaredChange`, and the scenario `version-choices`.

**Cost.** [One more commit](../declared-changes.md#cost) for each task that begins with a step before the run has passed the calls. A lost worker of 0.4.0 still has the bug.
