# A storm stalled live sends and their handlers

Found by runs on 204 one-core machines, at d1846202 and ef7a4d81 (F1, K60). Promises: a storm does not stall live sends; WAIT-8, WAIT-9.

Status: three causes are fixed. A node without spare CPU still misses a live ack p99 of 250 ms

## How it showed

With a million waits beside 40,000 sends a second, the live ack p99 was 1 to 2 s, live handlers were 5 s late, and sampled waits were decided after 1.5 to 5.4 s.

## Cause

1. Workers' credits let the whole storm queue in them, in front of live tasks and heartbeats.
2. A turn proposed an entry for each leader, but applied entries for only 4 ms. On a slow node the unapplied entries piled up at any rate of commands.
3. The minimum rate of 2,000 timeouts a second held even if the loop could not execute it.

## Fix

[A window for paced tasks](../task-window.md), and the two changes for [slow nodes](../storms.md#slow-nodes).

## Test

`TaskWindowTest`, `CreditTest.probeIsAnsweredOnceTheTasksBeforeItHaveAThread`, `ApplyBudgetTest` and `WorkBudgetTest.slowLoopIsKeptBusyWithAShortQueue`.

## Cost

New protocol fields, which 0.4.0 ignores. A node that is short of CPU records a storm later, and one of its turns can take 100 ms longer.
