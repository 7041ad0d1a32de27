# The second upgrade after a rollback to 0.3.0 took all disks for lost

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: P7.

Status: the procedure has changed

## How it showed

Upgrade, backup, rollback from a copy, upgrade: the marks of the abandoned branch contradicted all three disks.

## Cause

A rollback on purpose and a restore by mistake leave the same disk beside the same mark.

## Fix

The procedure of the rollback now deletes the marks. Ignoring marks for disks of earlier releases was rejected, because it would hide a restored snapshot from before the upgrade.

## Test

None in the project. The tester's control, which deletes the marks, passes.

## Cost

One more step in a rollback.
