# A second reset forgets the old build

Found by an independent tester, a model, in c63eb7b5.

**How it showed.** One reset discarded a failed `charge`, and a second the wait of the old build that had kept the run on version 0. The run then executed `charge-v2`.

**Cause.** The builds of the discarded work came from a time range, which a reset without a discarded operation did not extend.

**Fix.** The range is deleted. The unrepeated `charge` parks the run at the call. See [the rules and their proofs](../declared-changes.md#the-remaining-rules).

**Test.** `VersionChoiceTest.secondResetThatDiscardsOnlyAWaitKeepsTheVersionUnknown`.

**Cost.** The operator must choose the version, as after one reset that discards both.
