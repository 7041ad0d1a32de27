# `send` exits with 4 without its reference ID if its output cannot be written

Found by an independent tester, a model, at b5529c9.

Status: fixed

## Promise

CLI-2: with exit status 4, "`send` prints the reference ID to retry with" (docs/cli.md, Operator commands).

## How it showed

`mailrun send order payment '{}' >/dev/full` stores the event and exits with 4. The standard error stream says
"The request succeeded, but its output could not be written", without the generated reference ID. A script
that retries on status 4 has no ID to pass.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/unwritten-send-hides-reference-id.py
```

| Standard output | Exit status | Events afterwards |
|---|---|---|
| `/dev/full`, three runs | 4, so the script retries | 2 |
| `/dev/null` (`CONTROL=1`) | 0 | 1 |
| `/dev/full` at ce4916a | 0 | 1 |

## Cause

e8cb6ff added this status in `ClientCommand.call`, after `SendCommand.execute` has returned. Only the `catch` of
that method prints the ID.

## Fix

Both paths that exit with 4 print the notice. A case of `ApiClientTest.failsIfItsOutputCannotBeWritten` failed
without the fix, and the script exits with 0.
