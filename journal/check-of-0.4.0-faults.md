# Independent check of the fault handling of 0.4.0

The tester is a model that wrote none of this code. It read the docs and the new code, and then ran real processes of
bd918cfd, 56938050 and 9f9d6683 on four cores of a busy machine. It made seven finds. Four gave wrong answers or lost data,
two refused service, and one is a gap in the docs. Under recorded load, the checkers found no violation.

## Promises

| Subject | Promise |
|---|---|
| Reboots | A reboot, also beside a dead node, adds 2 s and needs no operator while a state file, peer, worker or client confirms the disk. An intact disk is never declared lost |
| Restored volumes | An old disk counts toward no majority if any later mark survives within reach. A replica that waits says so in the status, readiness and log |
| Corrections of time | Only `cluster correct-time` sets time back. A node that missed it follows. A restart below a log's time waits and names the remedy. An open relative timeout ends at most its duration after the correction |
| Deadlines | No timeout is early, also after clocks have stopped. An event that was acknowledged before the deadline wins. A shown deadline moves only at a correction |
| Run-to-run sends | A send takes effect once, between its call and its return. It finds a receiver that started earlier. A refusal stores nothing, and no later run with the ID gets a bound send |
| Restored runs | A run takes the branch that it took in the source, or the chosen one, or parks. A backup names the builds with workers |
| Hosts | No partition has two replicas on a host if there are three, and a running cluster moves to that |
| Snapshots | A refill under load ends and holds all data, also if its sender or receiver dies |
| Upgrade | A rolling upgrade from 0.3.0, with a rollback at version 3, changes no answer. The SDK of 0.3.0 keeps working |
| Parking | A run that kills workers is retried at doubling intervals and recovers by itself. A resume ends a step's backoff |

## Method

Each cluster had its own network and mount namespace. Volumes were ext4 images on loop devices. A reboot was a new mount, and a
power loss a copy of the image without a sync; state directories outside those volumes never lost power. A preloaded library shifted or stopped
the clocks of single processes.

The tester's own checker compared each HTTP send with the final mailboxes, each timeout with the monotonic clock of the machine, and each
run-to-run send and child start with what the handlers logged. It was itself checked with seven corrupted copies of a passing record:
a lost event, a repeated one, an early timeout, a moved deadline, a second delivery, a false refusal and a second child. It reported each.

## What held

Sixteen records held 132,433 send attempts, 9,792 runs with a timeout, 39,408 run-to-run sends and 9,852 children.

| Test | Faults | Result |
|---|---|---|
| Three nodes, with the state file on the volume or beside it | 14 power losses of one or all nodes, 4 of them double; 2 restored volumes | Sends resumed at most 3.4 s after the HTTP ports opened. No false alarm |
| Five nodes, upgraded from 0.3.0 onto new mounts | 24 power losses of one to four nodes, beside a dead, emptied or restored node, a drain or a correction | All runs were readable after at most 4.2 s. No false alarm |
| All volumes restored, of three nodes or one | Only a worker, a busy client or one state file survives | Detected in all 6 cases, without load |
| Two volumes restored beside an intact node | `cluster recover`, then a power loss | Nothing lost, without load |
| Corrections of 5 s to a day in both directions, on 3, 5 and 7 nodes | A cut-off or dead node with a fast clock, splits, three commands at once, a full restart, logs of 0.3.0, a restore | No early timeout, and time stayed corrected |
| Both clocks of a node and of the only worker stop | 24 stops of 0.55 s | None of 192 timeouts was early. The test was not run against 0.3.0 |
| Receivers that are purged after 2 s, with reused IDs | 38 kills, pauses, partitions and backups | 10,864 sends to 591 instances. Five ended as unknown, and none arrived twice |
| Three backups under deliveries | Restored with 33 to 93 open senders | The senders' histories matched the 1,834 stored events |
| Two rolling upgrades with workers and a client of 0.3.0 | 10 restarts, with a rollback, and 14 other faults. A node was killed as the version rose | No violation |
| Refills of 250 MB | 6 emptied nodes, each followed by a kill during its catch-up | Every payload and run was present |
| Six hosts become three | Then both nodes of one host are lost | All 24 partitions violated the new domains, and none 56 s later. Nothing lost |
| Restores onto other builds | Backups of both releases, both SDKs, choices, and restarts | Runs parked or took the source's branch, except as below |
| A step that halts its worker | 13 crashes, and a restart of all nodes | The last intervals were 11, 27 and 46 s, and the run completed by itself. A resume ended a backoff in 0.3 s |
| `mailrun verify faults --seed 4901 --scale 0.1 --ignore-time-limits` | 13 kinds | 58,136 runs, no violation |

Time limits were not judged. Migrations of stores from 0.1.0 and 0.2.0, re-sends of dead letters across purges, TLS and real reboots were not tested.

## Finds

Each was reproduced at least twice, and did not appear without its trigger. The causes are from reading the code.

| | Symptom | Cause |
|---|---|---|
| 1 | A build is deployed while all runs wait. A later backup names its predecessor, and 30 of 30 runs that are restored onto that build execute both branches | A partition logs a build only with its first task. fc54cb42 adds the attached workers, which fixes this case. It remained if the new build's workers were down during the backup |
| 2 | In a restored cluster, the backup's only build dies with tasks, and its successor records version 0. The source had taken version 1, the backup showed that, and so did `versions set`. 30 of 30 runs execute both branches | `RestoredVersions` treats a loss after the restore like one before the backup. The new ledger does not know the lost build's changes |
| 3 | All volumes are restored while a gateway or an idle client keeps running. The cluster serves without 20 acknowledged sends, and then only logs an error | `ConnectionPool` reconnects only for a request, so the holder of the marks misses the 2 s |
| 4 | Two machines are restored together with their state directories, and the third is down. They serve without 20 acknowledged sends until it returns | Each state file confirms its disk. That equals a power loss from which two nodes return, but the list of undetectable faults omitted it |
| 5 | Intact directories are declared lost, and `confirm-disk` is refused: at a second upgrade after a rollback from copies, and at the first reboot after a copy has run at another path | An earlier release leaves the state file at a mark of the abandoned log, and a copy overwrites the file of its original |
| 6 | During an upgrade, all nodes restart with wall clocks that were set back. Partitions refuse sends until the last node is upgraded, and `correct-time` blames the clocks. Seen in 4 of 7 runs | A new node that leads records its log time at version 3 too, and the command checks the clocks before the version |
| 7 | A run to which a worker of 0.4.0 has committed gets no task from a worker of 0.3.0, and is not listed as parked | Intended, but the docs did not say that the SDK cannot be rolled back |

## After the fixes

| Finds | Change | The same scripts, once each |
|---|---|---|
| 1, 2 | ccf4b130 | Both cases of each take the source's branch. Three other restore tests still pass |
| 3 | b1fd582b | The gateway and the idle client reveal the restore |
| 5 | c3bcdde7 | Both directories serve, and a state file still reveals a real restore. Eight disk faults under 15,795 further send attempts gave no violation |
| 4, 7 | Stated in `docs/internals/replication.md` and the changelog | |

Find 6 was not tested again.

## Wrong guesses

- A node that missed a correction of 0.3.0 was expected to spread its old log time after its upgrade. A replica records that time only from version 4 or as a leader.
- Replacing a build on which restored runs had parked was expected to give version 0. The leader had learned the change from the refused commits. Find 2 needs a loss before any commit.
- Two restore tests first passed without executing anything, because of find 7. They now fail unless a restored run progresses or parks.
- Faults of single nodes never made a send unknown. That took a sender's partition without a majority for longer than the receiver's retention.
