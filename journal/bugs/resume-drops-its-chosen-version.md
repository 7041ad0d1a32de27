# A resume drops its own chosen version

Found by a model that read the code, after 2a8533a3.

**How it showed.** `resume --choose-version` of a run that had parked in place of failing repeated the old branch.

**Cause.** The resume stored the choice and then discarded the failed step, which ends all earlier choices.

**Fix.** The choice follows the retry. It costs nothing.

**Test.** `ResetVersionTest.resumeOfARunThatParksOnFailureTakesItsChosenVersion`.
