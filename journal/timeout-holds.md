# Timeout holds and cluster settings

## Problem

A restored cluster timed out overdue waits before senders could repeat their payments. Each leader
also applied its own node's retention, so 23 of 60 duplicates started new runs.

## Options

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the hold is | In the map, with a revision; leaders copy it into their logs | A command to each partition needs no controller, but `fork` cannot write it into stopped directories |
| Who holds a restore | The controller, when a leader reports that it is loading | The CLI: an older one would not, and a repeated restore would undo a release |
| Held timer entries | They stay in place, and the release scans again | A second index costs a write per run, and a listing could repeat a run that moves |
| Nodes with different values | The largest | The controller's own value could purge runs early |

## Simulator

1,000 `restore` seeds and 600 `timeout-hold` seeds passed before steps had two key schemes. The first
`timeout-hold` check was wrong: it omitted orders whose wait opened only after the hold.

| Reverted | Scenario | First failing seed |
|---|---|---|
| A restore holds timeouts | `restore` | 1 |
| The scan after a release | `timeout-hold` | 1 |
| Retention comes from the map | `retention` | 1 |
| Derived instance IDs of children; of follow-ups | `restore` | 1; 1 |
| A re-send's reference ID names its source | `restore` | 1 |
| A backup blocks deliveries | `restore` | 7 |
| A partition ignores an older revision | `timeout-hold` | None in 600; `TimeoutHoldTest` covers it |

## Key schemes after a restore

With two key schemes, 3 to 4 of 300 `restore` seeds failed: a follow-up's step got a second idempotency
key. The run was in the backup with an empty history. The source then selected occurrence keys, but
a restore marks earlier builds as unknown, so the restored run selected position keys. These differ
for a step that follows a wait or `closeMailbox`.

The first fix gave unknown builds the scheme of the backup's state machine version, and 600 seeds passed.
But the source can go on to select the other scheme: a 0.1.0 worker takes the run after a version 2
backup, or a new worker after a version 1 backup. The same holds for later generations and children.

| Option | Result |
|---|---|
| Refuse backups during an upgrade | Workers may stay at 0.1.0 for months |
| Keep 0.1.0 workers from new runs | They must keep working |
| Decide at the run's start, and switch at a later continue-as-new | Any moment of switching has backups before it, whose later generations get other keys |
| Decide at the run's start, and inherit for good | Chosen, and the only one built |

A run has position keys if it starts within a day of version 1, or of a 0.1.0 worker that gets tasks
from its partition. The price is that a perpetual run from that time never gets occurrence keys, and
position keys survive a restore only if the history repeats entry for entry. Two cases cannot be closed
while 0.1.0 keeps its behaviour: a child that version 1 started after the backup has an instance ID from
its arrival time, and a 0.1.0 worker that appears after a day without any takes runs that expected none.

A review narrowed the second case. It also covered every child of a run with occurrence keys in a mixed
fleet. Such runs now go to a 0.1.0 worker only while the workflow has no newer one. An attached 0.1.0 build
becomes active in the log without a task, so that later runs get position keys and it still shares the load.
What remains needs a workflow with only 0.1.0 workers, which must keep working, or a leader change before
a run's first commit while one is attached: the new leader cannot know that it had no task of that run.
