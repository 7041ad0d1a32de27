# Reset, parking on failure, and bulk commands

A bad deploy failed 5,000 runs in a trial, and nothing could repair them. The difficulty is not reopening a run, but doing so
without a second shipment or refund, in a store that was built on "a closed run never changes" and "a block is written once".

## Decisions

Only the chosen option of each row was built. The others fail by argument, not by a measurement.

| Question | Chosen | Rejected |
|---|---|---|
| What fences old tasks and cached handlers? | `Task.generation` is the generation plus the reset count. Commits, reclaims, the handler cache, hints and page tokens already compare it | A new field in each of them: six places to forget. Raising the real generation: children's outcomes, start conflicts and idempotency keys depend on it |
| How is state outside the history reverted? | An entry carries `prior_state`, and only if that differs from the usual case. A reset reads just what it discards | Replaying the prefix: a loop has 100,000 entries, and labels and closed names cross generations, so the prefix does not even have the answer |
| How are sealed entries discarded? | The group with the position becomes the open group again, so events that refer to its number stay valid. Later numbers are written again, so a prefetch of a reset run drops its values after a checkpoint | Overlapping groups: they break the binary search of every read |
| How do parallel siblings keep their results? | The group is rewritten as one round, in which each failed step has an attempt that does not count. The SDK's retry loop does the rest | A list of kept results in the task: a second replay path |
| How are keys claimed first? | The run stays closed with a pending reset, and its outbox claims them in sorted order | Reopening first: a refusal could not undo it. Any order: two resets with two common keys wait for each other |
| How are outcomes of children recovered? | A failed run accepts them | Asking the children later: a child may be purged, and finding them reads the whole history |
| How does a bulk command reach 10,000 a second? | Batches of 250 over HTTP, from eight shards of the listing | A job inside the cluster: it needs its own durable state, although the listing already is the progress |

## What reopening broke

- **`RUN_CLOSED` was final.** The client reported it as a refusal even while an earlier attempt was in doubt, "because a mailbox never
  reopens". After a reset that attempt could be accepted, and the sender would refund a payment that ships. The first fix left the doubt
  open after an answer from a failed run, so such a send ended as unknown after 15 s. It missed `EVENT_CLOSED` from an open run that then fails and is reset, and clients of 0.3.0.
  Now a retry says for how long its earlier attempt is valid. A run that refuses it records that time, and refuses resets until then. Refusing the late attempt
  instead would need the time of its transmission in every send. Deliveries between runs are fenced by their stamps.
- **Only the last holder of a key was asked for redirected events.** The independent check put a third holder after the one that got the payment, and the reset
  passed. The key now records its last receiver and the holders since, and refuses the claim itself. Comparing times of two partitions would have been inexact.
- **A position before the claim avoided that question,** as a review found. Discarding a claim now needs force. Claiming the key only to ask it would be exact, but takes its buffered events.
- **A resume discarded a `closeEventAt` after the failed step,** and so let a refused send be stored. That marker now counts as having gone on.
- **A cancelled run that had parked ends as failed,** so the runbook's bulk reset shipped its order. That now needs force.
- **A resume races a compensation.** New code may catch the failure and start a refund, which has no entry until it ends. A resume at that
  moment would retry the booking too. So the task of such a run commits before any step, and that commit ends the right to retry.
- **The follow-up run's ID** derived from the instance alone. A second close would have forwarded to a closed run, or, after its purge, reused its
  idempotency keys. It now includes the reset count.
- **Labels were applied before the entries of their commit.** The first version so attached the earlier labels to the step before the change, and
  a reset to the failed step kept them. They are now applied at their index.
- **A prefetch that follows a queue** can meet a store at another checkpoint. Seed 26 crashed a node with a division by zero for sequence 0.

## Planted bugs

Scenario `resets`, seeds from 1. The checker first missed two within 70 s: it had no check of keys, and random positions rarely discarded a send without
another effect that was refused anyway. It now compares keys with the history, and half of the positions discard exactly one effect.

| Bug | First failing seed |
|---|---|
| No force over a completed step; an at-most-once step | 1; 1 |
| No force over a timeout; a send | 5; 28, both with the improved checker |
| No force after a re-send | 5 |
| A resume retries after a refund | 1 |
| Siblings lose their results | 3 |
| Acknowledged events become unread | 1 |
| A batch becomes unread in reverse | 2 |
| A payload stays in a deleted block | 1 |
| A failed run refuses outcomes | 1 |
| Labels do not revert | 2 |
| Skipped ranges are not truncated | 1 |
| Keys are not claimed | 1, with the improved checker |
| Idempotency keys change | 1 |
| A delayed attempt of a reset is not recognized | 1 |

## Measurements

Three nodes, the workers and the CLI shared four cores of a 32-core machine whose load average was above 40. So these are lower bounds, and noisy.

The runbook: 5,000 runs failed at their second step, 500 held a key, and 100 had refunded. One command reset 4,899 in 5.4 s and refused the 100.
The steps' own log had 5,000 charges, 4,900 bookings and 100 refunds, none twice and no run with both.

| Among 1.0 to 1.06 million runs | One listing | Eight shards |
|---|---|---|
| `reset` of 60,000 archived runs, no worker | 11.8 s | 9.6, 10.3 and 9.2 s |
| Its dry run | 10.1 and 8.6 s | 8.2 s |
| Listing them only | 8.6 and 6.1 s | 5.4 s |
| `reset` of 92,000 with a worker that completes them, after killing the first command at 8,000 | 21.1 s | |
| `timeouts hold` of open runs, beside 2,000 live sends a second | 10,000 a second, the limit | |
| `terminate` of 60,000 | | 9.0 s |
| `count --lacks-version` over 900,000 open runs | 3.8 s | |

A reset reached 6,300 runs a second, not 10,000. It cost the three nodes 570 µs of CPU a run in their first two minutes, so the four cores
were nearly full, and shards gained little here. They remove the limit of one page at a time, about 100 ms for 1,000 archived runs, which more cores would not.
A run is read from the archive twice, for the listing and for the command; a listing without descriptions is the next thing to try.

Live sends were never refused or wrong during a bulk command. Their p99 was 44 ms beside the holds, and 272 ms beside the resets, but 424 ms in the
control just before without a bulk command. That machine could not show whether the limits on live sends hold.

## Retiring a version

The engine cannot know whether an unmarked run has passed the point of a change, because only a replay has the code. So `lacksVersion` lists
every open run without the marker, and the start time narrows it. `needsVersionCall` is exact. Both read the entries that a task would get
instead of a new field in the record, so they cost other runs nothing and work for the runs of every release.
