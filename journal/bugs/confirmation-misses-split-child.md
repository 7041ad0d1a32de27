# `confirm-disk` did not cover a partition that had just split off

Found by the simulator: `duplicates` seed 3005803 and `reconfiguration` seed 3011382 of e402801c. Promise: P7.

Status: fixed

## How it showed

Without witness directories, two rebooted nodes had their disks confirmed while the third was down. One partition
still had no leader 30 s later.

## Cause

The child of a split that a replica logged before its verification starts unverified, because a restored volume may have
hosted it. The parent forgot at its verification that the doubt came from a remount alone, so a confirmation reached neither an
existing child nor a later one. A member without state had the same gap.

## Fix

The parent keeps that fact, its children inherit it, and a confirmation clears the index. A member without state can be
confirmed if the disk never hosted its group.

## Test

`DurableGroupStateTest.confirmationCoversTheChildOfASplitThatArrivedBeforeTheVerification` failed without the fix. Both
seeds pass on that commit with the fix.
