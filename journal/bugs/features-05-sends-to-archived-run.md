# Duplicates to one archived run stalled all sends

Found by independent testers, models, at d1846202 (features/05 and storage/04). Promise: live sends stay fast whatever else is happening.

Status: fixed

## How it showed

5,000 duplicate or refused sends to a completed run with 1,000 events delayed the sends to other runs by 5 to 10 s.

## Cause

Every command to an archived run read, decompressed and parsed its history row of up to 2 MiB, behind the same reader as all records.
[That was a decision](../archive.md#design): a feature that overlooked its dependence on the history would answer wrongly in silence.

## Fix

The default stays safe: a handler opens the history unless its `needsHistory` says that the run's row gives the same answer. Sends, starts,
cancellations, terminations, resumes, expiries and failed tasks say so, as does an outbox's lookup. The exceptions are what a failed run records for a reset,
a delivery with a new stamp, and a payload that has only the CRCs of version 2. A command that changes the row's copy after all is executed again with the history.

I checked the predicates with a temporary assertion that executed each such command both ways, in `ReleasedVersionsTest`, `CommandFuzzTest` and 30 seeds.
It found one wrong guess: the retry of a timeout hold rewrites a closed run, so holds still open the history.

A description still reads the history, because only that row may keep the input. It is charged to the read budget, and no command waits for it.

## Test

`CommandCostTest`: `duplicatesToAnArchivedRunDoNotReadItsHistoryEachTime`, which was an expected failure, `refusalsByAnArchivedRunDoNotReadItsHistory`
and `duplicateToAnArchivedRunNeedsNoPrefetch`.

## Cost

None. No answer and no row changes.
