# A move whose `fork` command was corrected halfway leaves partitions unavailable

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

FORK-1 and FORK-2: forking the directories of a stopped cluster moves it, and a partition resumes once all its
replicas are up. Also P7, since those partitions fire no timeouts, and CLI-4.

## How it showed

Three nodes whose runs have sent to each other are stopped. The operator runs `mailrun fork move-1` on one directory,
and notices a mistyped address. The corrected command answers "choose another name", so all three directories are forked
as `move-2`. The nodes start while a worker and senders are running.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/repeated-fork-stays-unavailable.py
```

| `move-1` ran on | Senders | Runs | 45 s after the start |
|---|---|---|---|
| One directory | Running | 4 of 4 | 8 to 41 of 60 runs answer `unavailable` |
| One directory | None | 1 of 5 | 5 of 60 do |
| All three (`CONTROL=1`) | Running | 1 of 1 | All answer |

The status is `settled`, with every partition `healthy`. Leaders log that a copy "is older than a delivery", or that it
"was forked again", and advise `--accept-data-loss`. In one run, with 35 failures, no node logged an error.
Nothing is lost.

## Cause

Partitions identify a fork by a count, the high half of the settings revision. `SettingsEdits.holdTimeoutsOfCopy` adds
one to the count of each directory, so the directories of one fork have the counts 2, 1 and 1. Some partitions log count 1
and serve. `SettingsEdits.applyReports` then raises the map to count 2, which `DeliveryDependencies.beginEntry` takes for
another fork. From reading, a partition then stops in one of three ways:

- It had not been verified yet, and counts two unverified forks.
- It has exchanged a delivery, within the fork, with a partition that logged count 2 at once and has an earlier fork position.
- It could be verified, but `ForkVerifier` runs only at the start of a leadership.

## Fix

The poll of `ForkElections` collects the count that each directory was given, and a node raises its map to the highest before it
campaigns. Not counting a fork that never started was rejected: the counts would then differ if only some nodes had started.

## Test

Two of three cases of `ForkTest.leadersAgreeOnTheForkCountIfOneDirectoryWasForkedTwice` failed without the fix. The script exits with 0.

## Cost

One field in the poll.
