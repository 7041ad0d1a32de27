# New runs took the old branch of a change that every build had

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** An unrelated deployment crashed at its first task, and 20 of 20 runnable runs then skipped the guarded step.

**Cause:** A build counted as lacking a change until it had recorded it in the partition. A loop that had passed the change without a marker also took version 0 after the loss of any build, which only protocol 2 required.

**Fix:** [Workers declare their calls](../declared-changes.md), and a build that has not done so parks the run.

**Test:** `VersionChoiceTest`, `DeployTest.buildThatIsLostBeforeItsCallGivesTheLatestVersion`, `VersionCallsTest`, and the scenario `version-choices`.

**Cost:** A commit for each task that begins with a step, until the partition has seen the declared calls. A lost task of a worker of 0.4.0 parks runs at a new change.
