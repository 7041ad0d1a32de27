# A pipeline on a thread pool was reordered when it repeated

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: CLIENT-2.

Status: fixed

## How it showed

One caller on four threads stored 0-10, 12-99, 11. The blocks for each thread caused it.

## Cause

The repetition of the first failed send ran on a thread that a later send had blocked. It was refused, and the next call counted as a skip.

## Fix

A thread's block admits the repetition of a send whose first call preceded its own.

## Test

`SendSequencerTest.blockOfAThreadAdmitsTheRepetitionsOfEarlierSends`.

## Cost

Up to 100,000 more entries after failures.
