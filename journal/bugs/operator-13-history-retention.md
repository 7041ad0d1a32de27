# A history retention above the run retention was accepted and not kept

Found by an independent tester, a model, at ea95f00. Promise: END-12.

Status: fixed

## How it showed

`cluster settings --history-retention 1h` succeeded under a run retention of 5 s. Histories were gone within
15 s.

## Cause

A run's history is deleted with the run, and nothing compared the two settings. A node lowered its own value
silently.

## Fix

A change of the settings, and a node's configuration, are refused if they set a history retention above the
run retention. `restore` lowers such a value of an old backup to the one that was in effect.

## Test

Cases of `OperatorInterfaceTest` and `ServerSettingsTest` failed without the fix. The tester's script exits
with 0.

## Cost

A node with such a configuration does not start until it is corrected.
