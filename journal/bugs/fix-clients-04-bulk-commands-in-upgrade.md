# Bulk commands without `--status` fail during a rolling upgrade

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: none; the upgrade guide.

Status: a documented limit of the upgrade from 0.4.0

## How it showed

`timeouts hold` of 0.5.0 exited 1 on a node of 0.4.0, and 3 after 61 s on a new node. Nothing changed wrongly.

## Cause

The command lists several statuses in one request, which a node of 0.4.0 cannot answer.

## Fix

None in the code. The upgrade guide says to pass `--status` until the upgrade ends.

## Test

None.

## Cost

None.
