# After a node restart, no build can skip the malformed event that parked a run

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

A parked run resumes when fixed code is deployed (HANDLER-5, VALUE-6). docs/values.md says of this cause that a worker of the
earlier build resumes the run.

## How it showed

A handler without a `catch` gets `{"cents": "many"}`, and its run parks with a valid payment unread. The node is restarted
with SIGTERM. A build with the `catch` of docs/workflows.md then replaces the first. The run parks again, because of "event 1,
on which a lost task of another build may have acted". Neither `resume` nor attaching both builds helps. No worker was lost,
and the only other build had failed five times to decode that event.

This goes beyond the cost that bug-handlers-05-catch-sees-decoded-event.md records. A parked run counts as runnable for as long
as it is parked, so any leader change or lost task in its partition before the fix is enough, and the earlier build is no
remedy.

## Runs

`journal/reproductions/added-catch-never-resumes-run.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| The node restarts while the run is parked | 2 | It stays parked |
| No restart (control) | 1 | Completed |
| The node restarts, at ea95f00 | 1 | Completed |

## Cause

A new leader's `BuildTracker` assumes that each active build has lost tasks. `Tasks.recordFailure` keeps `runnableSince`, so
every later task of the run has earlier builds. `EventDecoder.mayFollowLostTask` then parks the run before the `catch`.

## Fix

A run stores the builds whose tasks have ended with a decoding error at the end of its history, before any step. Those cannot
have acted on the event, so they no longer keep a `catch` from it. The next entry clears the list, which holds 64 builds. A
failure under state machine version 2 is not stored, so the earlier build must fail once more after the upgrade. The script
now completes.

## Test

`FailedBuildsTest.buildThatFailedToDecodeCannotHaveActedInALostTask`, and the scenario `added-catch`.
