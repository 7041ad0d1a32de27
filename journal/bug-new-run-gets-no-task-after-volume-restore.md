# A new run does not execute after the restore of a volume

Found by an independent tester, a model, at 161c8b2a. A build from before d8e2c47c has it too.

Status: open

**Promise.** END-2 (docs/guarantees.md, PROGRESS).

**How it showed.** A one-node cluster with one partition grows to three nodes and three partitions, and a worker attaches. All nodes are killed.
The founder starts from its one-node snapshot within seconds, and 12 new runs start. Eleven complete. `restored-1` has an empty history
and an unread event after 15 s, and has not completed after 60 s. The node logs nothing about it.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/run-gets-no-task-after-volume-restore.py
```

It depends on timing, so repeat the script. With its variants it showed in 5 of 11 runs, and in 2 of 4 on the earlier build.
It showed in 0 of 9 with a restarted worker (`CONTROL=1`), and in 0 of 2 without the growth.

**Cause.** Not established. From reading: `LeaderAnnouncements` keeps for 7 s the announcements of partitions that split off after the snapshot.
`TaskTokens.isAfter` ranks their higher IDs above the restored partition, so the worker releases that partition's tasks as superseded.
That does not explain why only one run is affected, or why it gets no task after those 7 s.

**Proposed fix.** Check whether the node assigns a task again that `TaskReclaimer.onTaskAdded` has released. Drop an announcement when its session closes,
if a deposed leader's task is still detected then.
