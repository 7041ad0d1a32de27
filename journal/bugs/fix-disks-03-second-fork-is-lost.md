# A second one-node fork of one name took its intact disk for lost

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: the guide to forking.

Status: fixed

## How it showed

The later fork served nothing, in 2 of 2 runs.

## Cause

The key of the backup mark had the fork token of the map, which is 0 until the node has registered.

## Fix

The key has the node's own token.

## Test

Only the tester's script; the project has no test of it.

## Cost

None.
