# The console marks an event that a wait read in time as Late

Found by an independent tester, a model, at 8bf1b795. ea95f00 has it too.

Status: fixed

## Promise

CONSOLE-1, and docs/console.md: only "an event that no wait has read" is marked Late.

## How it showed

A wait for `payment` times out, and a second one without a timeout reads the payment. The run then fails, so the event becomes an
`unfinished` dead letter. The timeline shows both "Read #1" and "Late: ... after the deadline" for it, in 2 of 2 runs. The API's answers are right.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/console-marks-read-event-late.py
```

## Control run

If the run completes (`CONTROL=1`), the event is not marked.

## Cause

`describeEvent` in `timeline.js` takes every state but `read` for unread.

## Fix

A dead letter is marked only if its cause is `unread`.

## Test

`ConsoleTest.deadLetterThatALaterWaitHasReadIsNotLate` failed without the fix. The script exits with 0.
