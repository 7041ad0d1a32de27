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

## A restored run without a history

A lost task of a 0.1.0 worker gives a run position keys, but only the build ledger of its cluster knows of the loss. A restore has no
ledger, and selected occurrence keys. `RestoredFirstWorkerTest` showed that difference in all 8 combinations of the versions at the
start and at the backup. So the documented remedy, a new backup after the upgrade, did not help either.

| Option | Result |
|---|---|
| Export the ledger's answer | Fixes only backups that this release writes |
| Park only if the record names a 0.1.0 build | Backups of version 2 name no builds, and the loss can follow the backup |
| Park only if the backup has other runs of 0.1.0 workers | Narrower, but wrong for the smallest case: one run, whose first task such a worker lost |
| Park every restored generation that has no history and no decision, or whose record names a 0.1.0 or unknown build | Chosen |

A worker of 0.3.0 cannot park for it, and unlike in a live cluster neither scheme is safe, so the record asks for protocol 4.

**Cost.** In a backup of 0.2.0, a run that no worker had begun parks even if the cluster never ran 0.1.0: the records are equal. The
fixtures have two such runs in 14. Backups of clusters that began at version 3 have none.

A child or generation that begins after the backup has no record at all, and a 0.1.0 worker may begin it. Parking all descendants
would have no end. Instead `restore` looks for a history without an inherited scheme or a decision, which only such a worker
leaves, and then needs `--accept-new-keys`. That is a second pass over backups below version 4. What stays unknowable is a 0.1.0
worker that left no trace in the backup and begins a later run. The file equals that of a cluster without one, as for any rollback
that follows a backup, so the only refusal would be that of every backup of 0.2.0 and 0.3.0.

## Page tokens

The cursors of 0.1.0 are index keys in another order, and those of 0.2.0, and mostly of 0.3.0, are the same bytes. They were refused
only where version 2 was skipped. `ObsoleteCursorTest` got a page for one in 5 other sequences of versions, and after a restore.

Refusing every index key is simplest, since this release writes none. But it would end listings during the rolling upgrade of
clusters that began with 0.3.0, which have no ambiguity. So they continue there, and are refused in a partition that was restored or has had an
earlier version. That includes clusters that began with 0.2.0, which do not always record it. In a rolling upgrade of such a cluster, a listing gets 400
if it stops inside a partition whose leader then changes from 0.3.0 to this release. The suffix by which 0.3.0 marked the old order
needs no test any more.

## Copies from the switch to version 3

`fork` trusted a map at version 3. But each partition switches later, and 0.3.0 delivers meanwhile. If either side is at version 2, neither
records a position: `deliveryWithOneSideAtVersion2LeavesNoDependency` shows both copies passing the check without the reception.

| Option | Result, from reasoning |
|---|---|
| A partition refuses if its own copy is at version 2 | Incomplete. The early copy can be a receiver at version 3, whose sender was at version 2 and has switched before its own copy |
| Compare every copy with each partition's last entry of version 2 | 0.3.0 overwrites that time with the start of version 2 in a cluster from 0.1.0. An idle partition also looks like an early copy |
| Partitions with an earlier origin stay unavailable without a statement | The operator learns it after the directories are rewritten, and a second fork cannot be verified |
| The command refuses every map at version 3 | Also refuses clusters that began with 0.3.0 |
| The command refuses a map at version 3 if the node joined at an earlier version | Chosen. No release rewrites the map in the `admission` file at an upgrade |

`--accept-data-loss` would also switch off the check of all later deliveries, so the statement is an option of its own,
`--copied-after-upgrade`. Nothing in the copies can confirm it. On real processes, directories of a three-node cluster that went from 0.2.0 to 0.3.0 needed it, and those of
a new 0.3.0 cluster did not. The lost delivery itself was not staged there.

**Wrong guess.** I expected the same window in a direct upgrade from version 2 to 4, and wrote a test for a gate on deliveries. The
leader of this release already refuses every command below version 3, so a map at version 4 needs no statement.

## Tests

`AmbiguousResendTest`, `EarlierEventsTest`, `FailedRunUpgradeTest`, `UnknownFirstWorkerTest`, `CodecVersionTest`, and one test each
of the routes, the client and the console. A real node of 0.1.0 also left two letters with equal events in their target. After the
upgrade, HTTP and the command line refused them, with and without `force`, and `--force-duplicate` stored one event in two calls.
The main job gains one test of the record for each task without a codec record; it was not measured.
