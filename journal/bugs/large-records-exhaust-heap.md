# Small commands to runs with large records exhausted the heap, also at every restart

Found by an independent tester, a model, at 2c9687ad0. Promises: LIMIT-5, LIMIT-7, P7.

Status: fixed

## How it showed

One empty event to each of 9,000 runs with records of 260 KB stopped two of three nodes. After a kill during 5,000 such sends a second to records of 77 KB, no node's replay fitted into 1.5 GiB.

## Cause

A leader loaded the record of every admitted command, and a replay that of every command in 64 KiB of compressed log, for twelve groups at once. Both limits counted the commands' own bytes.

## Fix

`RecordWindow` bounds the records that a partition keeps for unapplied commands. A record counts as a 128th of the window until its read has shown its size.
Beyond the window, a leader's commands wait without their records, and a follower or a replay announces only the next entry. Timeouts hold tokens for the size of their records.

I rejected loading every record before its proposal, which would add a hop to each send, and an estimate from recent sizes, which the first burst defeats.

## Test

`RecordWindowTest`. On the real system, five restarts of all nodes each replayed in 2 to 9 s, and the 9,000 sends stopped no node.

## Cost

A partition loads at most 128 records of commands at a time. Sends behind a burst to large records still wait for it, since no size is known before its read, and are refused as `unavailable` after 1 s.
