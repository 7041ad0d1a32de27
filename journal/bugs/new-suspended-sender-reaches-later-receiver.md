# A send of suspended nodes reaches a run that started after it

Found by an independent tester, a model, at f0b90f57. 8bf1b795 has it too. ea95f00 was not run.

Status: closed in 0.4.0 by [binding sends to instances](../deliveries-by-instance.md). A receiver that starts during the call may now get the event

**Promise.** CHILD-2.

**How it showed.** Two of five nodes commit sends, and are suspended with stopped monotonic clocks. The others start with time set back by 45 s,
although the documented correction stops all nodes. The receivers start, and the two resume. All 16 sends were accepted, in 3 of 3 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/suspended-sender-reaches-later-receiver.py
```

**Control run.** With `CONTROL=1` the monotonic clocks keep running, and all 16 got `run_not_found`, in 2 of 2 runs.

**Cause.** Not confirmed. Presumably the leader detects no pause, and delivers with its old stamp and no epoch before it logs the rewind.
After the rewind, the correction that `NodeTime` measures would also be too small by the suspension.

**Proposed fix.** Store the epoch of the commit with the send, so that the receiver can defer an attempt from another epoch.
That was not tried.

**Test.** `SendAcrossCorrectionTest.sendOfSuspendedNodesMissesALaterReceiver` was expected to fail. `answerToASendOfSuspendedNodesMatchesALaterReceiver` replaces it.
