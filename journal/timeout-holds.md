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

Unknown builds now use the scheme of the backup's state machine version, and 600 seeds pass. Writing
the scheme into the restored run was not built, because it would exclude workers of the first release.
A version 2 backup still cannot tell that its source went on to select position keys, as it does for
such a worker, or for a run that has been runnable since version 1.
