# A dead letter counted as resolved while a re-send was only pending

Found by a model that read the code, and reproduced at 8bf1b795 and ea95f00.

Status: fixed

## Promise

DEAD-6 and DEAD-7. docs/client.md: `DEAD_LETTER_RESOLVED` means that the dead letter is acknowledged or re-sent, and is not retryable.

## How it showed

Each of 100 dead letters gets a re-send to an absent run, and at the same time an acknowledgement or a re-send to an open run.
72 of those got `dead_letter_resolved` although the dead letter remained, and 80 on ea95f00. None did with `CONTROL=1`, which sends the requests in turn.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/pending-resend-counts-as-resolved.py
```

## Cause

`Resends.createAlreadyResent` gave one final code for an accepted re-send and for a pending one, whose target can still refuse it.

## Fix

From version 3, a pending re-send causes `UNAVAILABLE`, which clients retry until their timeout.

## Test

`ResendTest.pendingResendThatIsRefusedLaterCausesNoFinalAnswer` failed without the fix, and the script exits with 0.
`deadLetterGoesToOneRunAndRecordsWhich` expected the final code while the re-send was pending, and now expects the retryable one.

## Cost

Such a request waits for the other one's target, at most for its own timeout.
