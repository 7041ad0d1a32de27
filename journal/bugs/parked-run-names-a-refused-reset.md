# A parked run named a reset that is refused

Found by a model that reran the testers' scripts.

**How it showed.** After a return to the previous build, a run parked at a version marker and named `mailrun reset --position 0`. That reset was refused.

**Cause.** The message was that of any divergence, but a marker of a branch that may have begun is [discarded only with a chosen version](versions-07-parked-reset-ignores-lost-step.md).
The message for a decoding error behind a step likewise omitted the `--force` that the completed step needs.

The first guess was that 5c070bfd had caused it. That commit changed only failed runs. The script also passes if the repair guide mentions version markers, and it had
failed on a copy of the build without `docs/`.

**Fix.** The message names `--choose-version` with the version of the present code, and so does the refusal. The refusal stays, since the branch had a failed attempt.

**Test.** `ResetVersionTest.runThatHasParkedOnThePreviousBuildIsResetWithAChosenVersion` and `runThatHasParkedOnAnEarlierVersionNamesThatVersion`.

**Cost.** None.
