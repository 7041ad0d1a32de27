# Token prefixes and reloading

## Problem

In a trial with two teams on one cluster, a revoked token kept working, and the other team's worker executed 90 of 200 runs.
Rights applied to all runs, and nodes read credentials only at start-up. The rejected options below were reasoned about, not built.

## What a prefix covers

A token without a prefix can start a run whose ID has a prefix and whose workflow has not.

| Option | Assessment |
|---|---|
| Both names, always | A send would need the run's record, so the prefix would enter the log, and a denial would reveal that the run exists |
| Only the run ID | The listing index is ordered by workflow, so a listing would read the key of every run in the cluster |
| **The names in a request; both names for lists and tasks** | Chosen. The check needs no state, and the state machine is unchanged. The price: such a run can be read by ID, and is not listed |

Workflows are ordered by length first, so a listing skips other prefixes with one seek for each length, slot and status. With 100 own
runs among 400,120, on three nodes that shared four cores, a confined count took 0.26, 0.16 and 0.23 s against 0.56, 0.29 and 0.31 s for
all runs. The first page of 100 took 0.49, 0.41 and 0.59 s. The number of slots sets that floor. Larger stores were not measured.

Two leaks appeared only in reading the code. A page token is the next index key, with a run ID, so a confined page now ends only at
an own run or at the start of a slot. And the route of a key names its holder, so a forwarded send to a key carries its caller's prefix.
All other HTTP requests are checked where they arrive, so a leader of 0.3.0 needs to know nothing. Confined listings use kinds of
queries that it refuses.

## Runs that no worker may take

The existing answer to an incompatible run is to load it again every 100 ms. That suits a deploy, but runs outside every worker's
prefix can wait for ever, and four of them would fill the loaded head of a limit's queue. The queues now drop them, and scan their
indexes again when a worker with a new prefix attaches, or after a minute.

## Reloading

| Option | Assessment |
|---|---|
| `WatchService`, or modification times | Kubernetes replaces a link to the directory, and a copy can keep the time |
| A signal | Needs a step on every machine, and forgetting it leaves a token valid |
| **Compare contents every second; load after two equal reads** | Chosen. A long poll ended 1.7, 1.3 and 2.2 s after its token's line was deleted |

The prefix precedes the rights in its line. After them, a truncated line would have been a valid token without a prefix.

A revoked HTTP request gets no answer: 401 would claim that a send which awaits its reply was refused.

Erasure needs `admin`. With `operate`, the staff who repair runs could also destroy the record of what they did.

## Keys that lead out of a prefix

An unconfined worker can make a run outside a prefix the holder or a subscriber of a key inside it. Only the node checked the route, so a
handler's send, which the outbox makes, reached such a holder, and every send reached such subscribers. The prefix is now in the logged send, and the key decides.

| For a subscriber outside | Assessment |
|---|---|
| Skip it | It would miss events without anyone being told |
| **Refuse the send for all subscribers** | Chosen, as for a holder. Each bucket keeps the common prefix of its run IDs, so the check reads no item |

The key gets a new epoch when that common prefix grows, so a delayed attempt of a refused send is not queued. An event that was buffered
before such a run came still reaches it: the send has been answered by then, and the unconfined worker may read any event.
