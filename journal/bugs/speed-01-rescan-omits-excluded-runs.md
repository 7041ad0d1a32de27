# Runs that wait for a limit without an eligible worker never start after it returns

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: STEP-12.

Status: fixed

## How it showed

A worker without a prefix stopped while runs waited for a limit, and returned while runs of another prefix used that limit. The earlier runs never started.

## Cause

A regression of the single pass over due indexes. A limit's queue scanned only the slots that it knew, and one that had been opened after the exclusion knew only those of the new runs.

## Fix

A rescan finds the slots again.

## Test

`IndexDiscoveryTest.rescanOfALimitFindsEntriesFromBeforeItsQueue`.

## Cost

None.
