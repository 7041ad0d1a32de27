# One run's late decoding errors stalled the cluster

Found by an independent tester, a model, at ea95f00. Promise: HANDLER-8, P7.

Status: fixed

## How it showed

A handler read 40,000 events of 1,000 bytes, and failed to decode them after they had been sealed. Recording
that took a minute, in which sends to other runs took up to 64 s.

## Cause

Each failure copies its event's payload out of the history, and decoded a whole block of 1 MB for that. A
commit has up to 10,000 failures, and is applied in one turn of the event loop.

## Fix

A commit first decodes each block group once, and keeps only the payloads that it needs. The order of the
failures does not matter, and the stored result is the same at every version.

## Test

`StoreCostTest.decodeFailuresOfSealedEventsReadEachBlockGroupOnce` failed without the fix. The tester's script
exits with 0.

## Cost

None.

## Second fix

On a busy machine the script once measured a timeout that was 1,139 ms late, against a limit of 1 s, because a commit of 10,000
failures is applied in one turn. `CommitBuffer` now starts another commit after 1,000 errors, or 4 MiB of their payloads, which costs a
round trip each. If the worker dies in between, the replay finds the remaining errors.

`DecodeErrorCommitTest.errorsOfAHandlerAreSplitOverCommits` failed without the fix. In one run of the script, beside three others on
four cores, the latest timeout was 24 ms late.

## Third fix

The markers of errors inside a step followed the step's result, and a recorded step is not executed again. They thus had to stay in one
commit. If they exceeded its limits and the task was lost in between, the remaining events never became dead letters.

From state machine version 3, these markers precede the result, and are split like the others. If the task is lost in between, the step is
executed again, and records only the missing ones. They are named `in next step`, so that a replay tells them from the
`in step` markers of the step before, which earlier histories contain.

`DecodeErrorCommitTest.errorsInsideAStepAreSplitOverCommits` and `errorsOfAStepSurviveTheLossOfItsTaskBetweenCommits` failed without the fix.

The result of such a step is durable one round trip later for each 1,000 errors or 4 MiB of their payloads.
