# A reboot needed an operator after a process without a state file

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: P7.

Status: fixed

## How it showed

A node that could not write to `state-dir` served nothing after a reboot. 0.4.0 served.

## Cause

The disk did not record that the process had no file, so it was taken for a moved volume.

## Fix

`NodeRecord.lacks_state_file` records it. A file that is lost to an I/O error while the process runs still leads to the wait, which is safe.

## Test

`StateFileEvidenceTest.rebootAfterAProcessWithoutAStateFileServes`.

## Cost

None.
