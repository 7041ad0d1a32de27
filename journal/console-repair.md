# Resets and bulk actions in the console

## Problem

The console could list failed runs but not repair them. A bulk action in a browser has a hazard that the command line lacks:
minutes can pass between the dry run that the user reads and the click that confirms it.

## Which runs a confirmed action changes

| Option | Result |
|---|---|
| List again, as the command line does | It changes runs that began to match after the dry run, so the button's count is no bound |
| Keep the dry run's IDs | One listing fewer, but it terminates an order that was paid while the dialog was open |
| List again, and keep the intersection (chosen) | Neither happens, except between a page and its batch. The browser holds one key for each run |

Only the third was built. A listing of 60,000 runs takes 1.7 s, and their termination with the second listing 7.4 s, of which the default rate
accounts for 6 s. So the second listing is not worth saving.

## When force is offered

The first version offered force whenever a forced dry run passed, to avoid reading the refusal's text. That was wrong: a refusal such as
"try again in 1 s" can end between the two dry runs, and the user would then force a reset whose real risk was never shown. Force is now offered only
for a refusal that names it, and a forced bulk reset takes only the runs with such a refusal. A browser test fails if that wording changes.

## Dead nodes

The controller marks a node dead after 10 s, or 20 s after its own election. A shorter timeout would also change placement, so the status now has
the age of each node's report, and the console calls a node silent after 3 s. After `kill -9` of a node that did not lead the controller,
the page showed it in 4.2 s (one trial). This replaced a guess from the replicas in sync.

## Searches for rare runs

Timing among 300,000 runs led to the limit of 20 requests a page: a search with few matches could end in an empty table and "Load more".
It now shows what it has after 0.5 s, and goes on until the page is full or the user leaves. [The manual](../docs/reference/measurements.md#console) has the times.
