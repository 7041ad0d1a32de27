# Three small faults of the test kit and the SDK

**Found by:** an independent tester, a model, at d1846202 (trial/11, items 4, 6 and 7).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `TestEnvironment.reset()`, an earlier cursor skipped the new changes | A feed's lineage derives from its first time, which is the same after a reset | Each local partition offsets its lineage, so the cursor expires | `ChangesTest.cursorExpiresAtAResetOfTheEnvironment` |
| 560 parked runs logged 1,724 lines | Failed tasks bypassed `FailureLog` | They use it | `FailureLoggingTest.logsTheFirstFailedTaskAndCountsTheOthers` |
| `readChanges` on a closed client threw "The read of the change feed failed" | The client's own exception was wrapped as an unknown cause | It is rethrown, and the reference says how a read ends at `close` | `MailrunClientTest.readOfTheChangeFeedNamesTheClosedClient` |

**Cost:** The text of a worker's warning about a failed task has changed.
