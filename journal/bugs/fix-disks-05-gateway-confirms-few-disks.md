# A running gateway confirms only the disks of the nodes that it has used

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: P7.

Status: a cost of the fix of K2; the manual is corrected

## How it showed

All six pods were replaced beside a lightly used gateway. 7 to 9 of 12 runs waited for the operator; on 0.4.0 they served.

## Cause

The gateway has no mark of the other nodes, and their state files are gone, so nothing tells their volumes from restored ones.

## Fix

None in the code: the wait is the safe answer, and `cluster confirm-disks` ends it. The manual had overstated what a gateway confirms.

## Test

None.

## Cost

This wait is a cost of detecting restored volumes.
