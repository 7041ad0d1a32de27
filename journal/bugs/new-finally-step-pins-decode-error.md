# A step in a finally block makes an uncaught decoding error permanent

Found by an independent tester, a model, at e02860d.

Status: open

## Promise broken

A `PayloadDecodeException` that the handler does not catch parks the run, and fixed code can still decode the event
(VALUE-6; docs/values.md, Decoding errors).

## How it showed

The handler decodes an event in `try`, has no `catch`, and executes a step in `finally`. The run parks. A fixed build, whose
type fits the payload, gets the old build's error on every replay, so the run stays parked after `resume`.

## Runs

`journal/reproductions/finally-step-pins-decode-error.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| The step is | Runs | Under the fixed build |
|---|---|---|
| In `finally` | 2 | Parked |
| After the decoding (control) | 2 | Completed |

## Cause

`EventDecoder.replayOrDecode` buffers the error's marker at once. `CommitBuffer.drainWithFailure` drops it only if it is the
last entry, but the step commits it first. The SDK cannot tell `finally` from `catch`.

## Why it is open

A `finally` block makes the same calls as a `catch` block that compensates and rethrows. After a compensation, a replay
that decodes the event would act on both outcomes, which VALUE-6 also forbids. Withholding the step until the error is
known to be caught is impossible, because the handler needs the step's result to go on. So the error stays recorded, and
fixed code must catch it. This is from reasoning; no fix was built.

Recognizing `finally` in the bytecode would not suffice. Its step is recorded before any step of the rest of the `try` block,
so code that decodes the event and then executes one would depart from the history.

Precisely: let F be `try { decode; } finally { step; }`, and C be `try { decode; } catch (Throwable e) { step; throw e; } step;`.
The Java language gives both the same behaviour, so they make the same calls and write the same history. VALUE-6 says "A caught
`PayloadDecodeException` is recorded and thrown by every replay", which covers C, and of an uncaught one "fixed code can still decode
the event", which covers F. Given that history and the same fixed code, a replay would have to throw for C and to decode for F.
Only an analysis of bytecode could tell them apart, and the previous paragraph shows that it would not make F recoverable.

## Test

`StepReplayTest.fixedCodeDecodesAnEventWhoseErrorHasPassedAStepInFinally` is expected to fail.
