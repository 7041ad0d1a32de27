# A chosen version overrode a later step of the old branch

**Found by:** An independent tester, a model, after de9bb3d8.

**How it showed:** After `reset --choose-version`, an old worker began the old branch and was killed. Its successor took the chosen branch, and 10 of 20 runs were charged twice.

**Cause:** The choice took precedence over all evidence, whenever that arose.

**Fix:** A choice has a time. A later recorded start of a step, or a later loss of a build without the call, gives version 0. A later reset that discards a step ends the choice.

**Test:** `VersionChoiceTest.choiceDoesNotOverrideALaterStepOfTheOldBranch`, `ResetVersionTest.choiceEndsWhenCodeWithoutTheCallHasFailedAgain`.

**Cost:** While an old build is attached, a choice can be without effect.
