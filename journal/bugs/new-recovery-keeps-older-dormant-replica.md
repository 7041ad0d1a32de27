# A recovery keeps the older of two dormant replicas

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

**Promise.** RECOVER-3: a recovery keeps the most complete survivor.

**How it showed.** One of three replicas is down during a split. Then the second is lost, and the third is restored from an old
volume snapshot. The first returns with all runs. After the recovery of the parent, both survivors hold the child's slots as dormant
replicas. The recovery of the child chose the restored node and overwrote the other: 13 of 100 runs were lost, all those of the child.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/recovery-keeps-older-dormant-replica.py
```

It showed in 2 of 2 runs. With an emptied node in place of the restored one (`CONTROL=1`), no run was lost. Nor was one with two
followers of five that stopped within a second, since the older caught up through the parent's log.

**Cause.** Every dormant replica has index 1 and term 1, so `GroupRecovery.chooseMostCompleteLog` takes the lowest node ID.

**Fix.** A dormant state stores the term and index of its ancestor's last applied entry. A recovery breaks a tie by them.

**Test.** `DormantSurvivorTest` failed before.

**Cost.** Two fields each in a dormant state and in an inspection. A dormant replica from before the fix has neither, and ranks last.
