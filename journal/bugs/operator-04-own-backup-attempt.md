# A backup was refused because of its own earlier attempt

Found by an independent tester, a model, on ea95f00.

**Symptom.** An outage of 1 s failed the download and the clean-up. The next attempt got `backup_in_progress`, which was final.

**Cause.** Each attempt has a new ID, and nothing repeated the clean-up.

**Fix.** On that refusal, an attempt deletes the command's earlier sessions on the node, and opens its own again. A concurrent backup is still refused.

**Cost.** None.

**Test.** `OperatorCommandsTest.backupEndsOnlyTheSessionOfItsOwnEarlierAttempt`. The tester's script: exit status 0.
