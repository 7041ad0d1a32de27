# A Python event that had decoded raised later in the same execution

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: VALUE-6.

Status: fixed

## How it showed

After the upgrade of a worker, a replayed `payload()` returned a payment, and the next call on the same event raised. 3 of 3 runs. The fix of the decoding rules caused it.

## Cause

The position of the call selected the rules, so a call at the end of the history or in a step was strict.

## Fix

The event's reference remembers that the lenient rules decoded it.

## Test

`test_history_of_the_earlier_rules_replays`.

## Cost

None.
