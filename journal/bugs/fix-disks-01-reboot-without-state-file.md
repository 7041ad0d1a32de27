# A reboot needed an operator after a process without a state file

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: P7.

Status: a cost of the fix of K2; one fix was tried and undone

## How it showed

A node that could not write to `state-dir` served nothing after a reboot. 0.4.0 served.

## Cause

The disk did not record that the process had no file, so it was taken for a moved volume.

## The fix that was undone

467b332c recorded on the disk that its process had no state file, and then did not wait. Its tester restored a snapshot from such a process
onto a new machine, which served without 12 acknowledged sends. The disk and the machine look the same in both histories, so the node waits again,
and `mailrun cluster confirm-disks` ends that.
