# The order of a reset and its keys, and the rules of fields

## Buffered events

A reset claimed its keys, and they delivered their queues, while the run was still closed. So the names at the failure
decided the events: a reopened name refused a payment, and a name past its time accepted one. A reset that was then refused
had also turned the events into dead letters.

| Option | Result |
|---|---|
| Decide each delivery by the state that the plan will leave | It needs a second copy of the rules for names, deadlines and holds, and the plan is made again later. A refusal still takes the events |
| Reopen first, and claim afterwards | A key in use could no longer refuse the reset |
| Reserve, reopen, and then take the events | Chosen. The ordinary rules of an open run decide, and a refusal leaves the queue as it was |

Between the last two stages the run is open but gets no task, and sends to those keys are retried, as during a first claim.
A key without queued events skips the last stage. The request is answered only after it, so that a release of the hold
cannot overtake the events.

A dry run uses the first stage with claims that grant nothing. A query would have had to repeat the handover's pages
and questions in the client. The claims may complete a handover, which no answer shows.

## Rules of fields

Nine bugs were state that a reset did not know. `field-rules.txt` now states for each field what a reset, an erasure, a
rewind, archiving and a restore do.

| Option | Result |
|---|---|
| Protobuf options that drive the code | Only "keep" and "clear" can be driven. The bugs were in fields that need code |
| Check declared rules in every engine test | It says nothing about a field that no test sets, which is the likely case for a new one |
| Set each field in a sample, execute the operation, and compare | Chosen. No field can be left out, and each word of the table is measured |

The test cannot tell whether a rule is right; it makes the author of a field state it. Reading the table showed the status
value, and two index times that a backup did not convert. `decode_error_allowed_at` is now converted. Converting
`timeout_hold_times` changed the backups of versions 3 and 4, and was undone: after a rewind and a restore, tokens of holds only last longer.
A first version gave every number the value of a time, and the test's process died. Only fields that are named like a
time get one now.

**A wrong guess.** The feed's entry for a re-send that its target refuses looked like another change without an effect. It
is documented, so the change that moved it was undone.
