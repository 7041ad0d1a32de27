# One failed read of the backup mark let restored machines serve

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: P1, P2.

Status: fixed

## How it showed

All machines were restored, and two started just before the backup directory was mounted. The cluster served without 12 of 12 acknowledged sends, although the location then answered for 10 s.

## Cause

A failed read was repeated only after the next backup, which needs a cluster that serves.

## Fix

The read is repeated each second while the disk awaits its verification.

## Test

`BackupMarkTest.failedReadIsRepeatedWhileTheDiskWaits` failed without the fix.

## Cost

One request a second from each waiting node.
