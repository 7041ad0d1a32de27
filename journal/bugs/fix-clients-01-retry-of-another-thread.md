# Another thread's retry ended the block of a pipeline

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: CLIENT-2.

Status: fixed

## How it showed

Two threads shared a client and a run while the node restarted. The mailbox held 0-9, 83-199, 10-82, in 5 of 5 runs.

## Cause

A run had one block, and the retry of any caller removed it.

## Fix

Each thread has its own block, which only the repetition of its failed send ends. See [ordered sends](../ordered-sends.md).

## Test

`SendSequencerTest.retryOfAnotherThreadDoesNotEndTheBlockOfAPipeline`.

## Cost

None measured.
