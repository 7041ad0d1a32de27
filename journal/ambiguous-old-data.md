# Old data that has two meanings

## Problem

0.1.0 and 0.2.0 did not record everything that later rules need. `IndistinguishableHistoriesTest` has pairs of histories that
store equal bytes and need different answers. 0.3.0 took each pair as proof that no fix exists, picked the likelier answer, and
kept four tests that were expected to fail. The pairs exclude only a right guess. From state machine version 4 the data still
opens, but the operation is refused, or its answer says what is unknown. Versions 1 to 3 keep their digests.

## A re-send that finds an equal event

0.1.0 re-sent by a plain send and acknowledged afterwards. An equal event in the target is therefore a re-send that lost its
acknowledgement, or a client's event. Version 3 takes it for the re-send if it was accepted between the source's close and the
end of version 1. That dropped a client's twin inside the window, and stored a re-send twice where the window's end was lost.

Now the target refuses any equal event under the old reference ID, whenever it was accepted. The window left the engine, and is
one method of the version 3 rules. The refusal needs no fence, because the equal event stays as long as its run.

| How the operator says "store it" | Result |
|---|---|
| `force` | Rejected. An `unfinished` letter needs `force` anyway, so its first request would skip the check |
| `force`, once the letter has recorded this refusal | Rejected from reasoning. After `outcome_unknown` the docs say to repeat the request. The repetition would override a refusal that nobody has seen, and so would the second of two concurrent requests |
| Another `referenceId` | Works, and did before, but changes what the handler sees. The SDK and the console lack it |
| A field of its own, `forceDuplicate` | Chosen. It keeps no state, and a script of 0.3.0 that always sets `force` stores nothing twice |

The code stays `force_required`, which the SDK and the gateways of 0.3.0 know.

The source still decides by time which letters to check, but an error there can now cause only a refusal. It checks every letter
unless the run provably closed after version 1: after the last entry before version 3 where the start of version 2 is unknown,
and with no rewind of 0.2.0 or 0.3.0 since the run began. Checking all letters was rejected: every re-send to a run that has the
same event, as after a fan-out, would need the operator.

**Wrong guess.** I first compared `closed_at` as an index time. But a rewind does not lower `closed_at`, so adding the rewinds
made an old run look new. The bound is now raised instead, and a backup, which drops the sum of rewinds, has `precedes_rewind`.

**Cost.** Some re-sends that version 3 answered rightly now need a choice: those of a half-finished 0.1.0 re-send, and those whose
target got an equal event outside the window. A re-send that 0.1.0 delivered to one run is still invisible to another target.

## A match by CRC alone

Of a purged payload of 0.1.0 or 0.2.0 only the size and two CRCs remain. A mismatch is a certain conflict, and a match is now
`conflict_unknown`. Reading the code showed a second guess: a start was reported as equal if version 1 had kept nothing of the
first input. It gets the same answer.

| Option | Why not |
|---|---|
| `conflict: true` | Nearly every such request is a retry. The console would advise a new reference ID, and so a second payment |
| `conflict: null` | Breaks typed clients of the HTTP API |
| A fourth component of `SendResult.Duplicate`, a fourth `StartResult` | Breaks record patterns, exhaustive switches and `== ALREADY_EXISTS` |

So HTTP adds `conflictUnknown` beside `conflict: false`, and the command line prints it. The SDK's result types cannot grow, so
a client that depends on conflicts asks for an exception with `failOnUnknownConflict`. It is off by default because it would
make the plain retries of existing programs throw.

## The first step of a later generation

0.1.0 continues a run as new and loses the first step; a resume at version 2 erases when that was. The record then equals that of
a generation which began at the resume. The first needs position keys, the second occurrence keys.

| Option | Result |
|---|---|
| Always position keys | Right in the live cluster, since 0.2.0 records its scheme before any step whose key depends on it. But a restore of an earlier backup selects occurrence keys, without any fault. Kept only for workers of 0.3.0, which cannot park for it |
| Park only if the two keys differ | The releases also decode the input differently, and may take another branch of a change. Not built |
| Park until `LAST_WORKER_WAS_0_1_0` or `LAST_WORKER_WAS_0_2_0` is assumed | Chosen |

My first condition compared the run's start with the last activity of a 0.1.0 worker, which a restore forgets. No time is needed:
0.2.0 records a scheme when it continues as new, and later versions record a decision. So a later generation with neither, and
without a history, is exactly this case. The flag is computed for each task and stores nothing.

With a history, the time of its last entry bounds when a task was lost. 0.3.0 used it only if the entry was in the record and the
run had not failed since, so a run could otherwise take both branches of a change. That was no ambiguity, only a saved read. The
dispatch of a run without a key scheme now reads the entry; the run's next commit records a scheme.

## Tests

`AmbiguousResendTest`, `EarlierEventsTest`, `FailedRunUpgradeTest`, `UnknownFirstWorkerTest`, `CodecVersionTest`, and one test each
of the routes, the client and the console. A real node of 0.1.0 also left two letters with equal events in their target. After the
upgrade, HTTP and the command line refused them, with and without `force`, and `--force-duplicate` stored one event in two calls.
The main job gains one test of the record for each task without a codec record; it was not measured.
