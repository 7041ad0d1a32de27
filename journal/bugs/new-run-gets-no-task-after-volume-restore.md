# A new run does not execute after the restore of a volume

Found by an independent tester, a model, at 161c8b2a. A build from before d8e2c47c has it too.

Status: fixed

**Promise.** END-2 (docs/guarantees.md, PROGRESS).

**How it showed.** A one-node cluster with one partition grows to three nodes and three partitions, and a worker attaches. All nodes are killed.
The founder starts from its one-node snapshot within seconds, and 12 new runs start. Eleven complete. `restored-1` has an empty history
and an unread event after 15 s, and has not completed after 60 s. The node logs nothing about it.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/run-gets-no-task-after-volume-restore.py
```

It depends on timing, so repeat the script. With its variants it showed in 5 of 11 runs, and in 2 of 4 on the earlier build.
It showed in 0 of 9 with a restarted worker (`CONTROL=1`), and in 0 of 2 without the growth.

**Cause.** `LeaderAnnouncements` keeps announcements for 7 s, also those from before a restore. A restored node leads with a lower
term or partition ID, so `TaskReclaimer.onTaskAdded` treated its task as that of a deposed leader. `markSuperseded` cleared the assignment
before the task ended, so the worker sent no release. A deposed leader discards its assignments when it steps down, but the restored
node kept this one for as long as the worker stayed attached. Only tasks in the slots of an unexpired announcement are affected.
This was found by reading and is shown by the test. The failing runs of the script were not traced.

**Fix.** `onTaskAdded` releases the task to its node as idle, which does not count as a lost task.
Dropping the announcements of a closed session was not tried, because a deposed leader's task could then start a step.

**Test.** `CreditTest.taskThatAnEarlierAnnouncementSupersedesIsReleasedToItsNode` fails without the fix. With it, the script passed in 6 of 6 runs.

**Cost.** Until the announcement expires, at most 7 s after it arrived, the node can assign the task repeatedly, and the worker releases it each time.
The 12 runs took 2.9 s in one run of the script, and up to 0.4 s in the others.
