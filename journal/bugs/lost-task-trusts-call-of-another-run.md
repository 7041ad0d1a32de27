# A lost task trusts a call that another run has made

Found by a model that read the code, and shown by an independent tester, a model, in 438ca016.

Status: open

**How it showed.** The old build called `getVersion` only for express orders, and had served one. Its worker was killed during `charge` of a
standard order. The next build made the call for all orders, and the run also executed `charge-v2`.

**Cause.** `BuildChanges.recordsStepStarts` ends once the partition has seen each declared call, and `coversChange` then holds for every run.

**Fix.** None was built. [The same inference](reset-trusts-call-of-another-run.md) was removed only for resets. Here that takes a commit before each
step of an execution that has not yet made every declared call.

**Test.** `VersionChoiceTest.lostTaskDoesNotRelyOnACallOfAnotherRun` is expected to fail. A version in `DeployTest` passed, probably because
its build declares further calls, and so keeps recording the starts of steps.
