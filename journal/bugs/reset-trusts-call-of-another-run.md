# A reset trusts a call that another run has made

Found by an independent tester, a model, in c63eb7b5.

**How it showed.** The old build called `getVersion` only for express orders, and the new one for all. A standard order failed in `charge`, and executed `charge-v2` after a plain reset.

**Cause.** A call that the partition had seen in any run counted as proof that this run had not passed the change.

**Fix.** That rule is deleted, with the list of departed builds. The run replays the call as version 0. See [the rules and their proofs](../declared-changes.md#the-remaining-rules).

**Test.** `VersionChoiceTest.resetDoesNotRelyOnAnEarlierCallOfTheBuild`.

**Cost.** A run that does not repeat a discarded step parks at its next change, whatever its build has called.
