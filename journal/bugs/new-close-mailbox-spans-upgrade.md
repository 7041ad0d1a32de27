# The first pages of a `closeMailbox` that spans the upgrade do not become dead letters

Found by an independent tester, a model, at 7e28daf0. Promise: DEAD-3.

Status: fixed

## How it showed

A worker of 0.1.0 is killed after `closeMailbox` has recorded 24 of 200 events. After the upgrade, a new worker reads the
other pages, and the handler fails. In 2 of 2 runs, 176 events were dead letters and 24 stayed `read`, so retention would
delete them unprocessed. Without the upgrade (`CONTROL=1`), all 200 were dead letters.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=7311692_CHECKOUT BASE_PORT=21000 journal/reproductions/close-mailbox-spans-upgrade.py
```

## Cause

`LastReads.recordDrainedPage` takes the first page after version 1 for the first page of the read. The run then has a
last read, so [the search](upgrade-12-last-read-no-dead-letter.md) of its history never begins.

## Fix

The search also begins if the last read is a `closeMailbox` of a generation that version 1 may have begun, and adds
its untracked pages.
See also [a termination before the last page](terminate-during-upgraded-close-mailbox.md).

## Test

`Version1RunTest.everyPageOfACloseMailboxAcrossTheUpgradeHasDeadLetters` failed without the fix.
