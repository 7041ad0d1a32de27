# Knowing which changes a build has

## Problem

[Version markers](version-markers.md) gave version 0 after a lost task of any build that had not recorded the change in the run's partition. That is a guess,
and it skips the new code: [20 of 20 new runs](bugs/trial-07-new-run-gets-version-zero.md) missed a sanctions check after an unrelated crash.

## Options

Only the last two were built. The others were rejected by the counterexample beside them.

| Option | Counterexample |
|---|---|
| Changes in the workflow's definition | Programs of 0.4.0 list none, and a stale list is a silent wrong answer |
| Scan the code, and trust a call that it contains | `flag && context.getVersion(...)`, or the old and the new handler on one class path, as in `DeployTest`. The lost build began the old branch, and its successor takes the new one |
| Scan, and park if the call exists but was not seen | Sound, but every leader change during a rollout parks the runs at rarely reached markers |
| Log after which entries a build has started steps | A call behind a condition on the data looks like a disabled call |
| Commit before every step | Exact, but a third log command for each event of every workflow |
| Scan, and commit before each step only while a declared call is unseen | Chosen first. A tester broke it with [a call in another run](bugs/lost-task-trusts-call-of-another-run.md) |
| Scan, and commit before each step until the run has a version of each declared change | Chosen |

The scan therefore never decides a version by itself when it finds a call. It only decides who pays for exact evidence. A needless entry costs commits, and a
missing one gives version 0 as before, so the scan errs towards listing: a computed ID, a method reference or a handler without a class or source file declares every change.
A workflow omits only the classes that another handler refers to and it does not. Otherwise one marker would slow all workflows of a worker for good.

The SDK compiles for Java 21, which has no class file API. It reads the constant pool, and matches the instructions before each call.

## What stays unknown

A worker of 0.4.0 declares nothing. Nor does the ledger know a build that it has evicted, or one whose workers declared different calls. The leader then parks the run in place of
version 0, so the rule holds for a worker of any release. `mailrun versions set` was considered as the way out. Its choices are cluster settings that outlive their occasion, so
`resume --choose-version` stores the choice in the run, where it is used once.

A class that only another workflow's handler refers to, and that this workflow reaches through an interface, is missed unless [the interface takes the context](bugs/versions-08-injected-call-is-not-declared.md). So is Python code that is imported after the worker starts, outside the handlers' packages.

## Resets

A [reset](bugs/trial-09-reset-executes-both-branches.md) discards the evidence of a branch. Treating it as a lost task covers only the reset position, and not a call after a discarded wait.
Positions are no measure either, since a step may need fewer attempts the second time. So the run first stored how many outcomes were discarded up to its last effect, and the versions of the discarded markers.

That count alone gave version 0 to [changes that the run had never reached](bugs/versions-01-reset-skips-unreached-change.md). The options at that time, of which only the last was built:

| Option | Counterexample |
|---|---|
| Exempt the changes that the failed build declared | A disabled call is declared too, and its old branch was executed |
| Exempt the changes that the partition has seen it call | A build whose first step always fails never makes the call |
| Park whenever the call is declared and unseen | Sound, but a plain reset after a rollback would park |
| Try version 0, and keep it only if it leads to a discarded operation | Built in 2a8533a3, and removed |

That trial took a mismatch as proof that the change was unreached, and any discarded operation as proof that it was passed. A tester broke
[both](bugs/fix-versions-tentative-02-reset-executes-both-branches.md) [halves](bugs/fix-versions-tentative-03-other-operation-confirms-version-zero.md), and
the [truncation of the commit](bugs/fix-versions-tentative-04-rejected-version-leaves-label.md). The count of outcomes was a guess too: one new step before the call ended it.

No rule can decide all cases. In these two, the failed build declared the call and never made it, the run discards one step, and version 0 leads to another step:

| Failed build | Next build | Right version |
|---|---|---|
| `charge`, with the call disabled | The call, a reminder that has become due, and `charge` or `charge-v2` | 0 |
| `validate`, which always fails, and then the call | The call, and `ship` | The latest |

So a declaration decides nothing. In c63eb7b5, the run parked unless one of three facts was recorded:

1. It has repeated every discarded operation, so none can be in a branch that lies ahead. The run keeps their hashes.
2. Every other build that was present when they were recorded has been seen to make the call, and so would have left a marker. The ledger
   kept the last 64 departures for that.
3. The call is at the reset position, and the discarded step follows it directly under version 0. That is the replay of an unmarked call,
   with the same evidence as if the run were still in that step's backoff. The worker checks it before it commits anything, and a mismatch only parks.

The second was no fact about the run. A tester broke it with [a call on another path](bugs/reset-trusts-call-of-another-run.md),
[a setting](bugs/reset-trusts-equal-build-id.md) and [two resets](bugs/second-reset-forgets-old-build.md), and showed that
[a marker holds only from its position on](bugs/reset-applies-marker-to-earlier-iteration.md). It was deleted with the departures, and no rule reads a build's calls any more.

### The remaining rules

The claim is that the run executes no branch of a change at a call where discarded work took another branch. The premise is that of
a replay: a name and its occurrence identify an operation, as they do for its idempotency key. Code that renames a step without a
`getVersion` call, or has retired the old branch, is outside the claim.

| Rule | Recorded fact | Proof |
|---|---|---|
| The latest version | No discarded operation is unrepeated | Each lies behind the handler in the present history, so none is in a branch that begins here |
| A discarded marker of version 0 | The marker | It fixed version 0 for the later calls of the generation. The earlier ones had no marker, which is version 0 too |
| A discarded marker of version V | The marker, and no unrepeated operation, wait or operation on a key before it | What preceded the marker lies behind the handler, so this call is not an earlier one. All work after the marker had V |
| Version 0 without a marker | The first discarded entry is a step, no marker of the change is pending, and version 0 leads to that step before any commit | The discarded execution went from this position to that step and left no marker, so it had not taken a new branch here. The worker repeats exactly that |

Each reset adds to the unrepeated entries and only a recorded entry removes one, so the facts hold after any number of resets. A recorded
start of a step without an outcome is an operation that is never repeated. So is the end of a parked run's history, if the ledger has any
lost task of the workflow since the run became runnable. Here the ledger only proves that nothing was lost.

Rejected on the way:

| Option | Counterexample |
|---|---|
| Apply the third fact before the second | It fixes a call directly at the position, but not one after a discarded wait or a new step |
| Keep the latest version for an equal build ID if the failed step was repeated | `try { charge } catch {}`, and then a disabled call before `notify` or `notify-v2`. It records the same entries as `notify` in the `catch` block, with the call unreached |
| Count the operations before a marker | New steps before the call use up the count in an earlier iteration |
| Compare only the operations before a marker | `wait; if (getVersion(...) == 1) step` has none in the old iteration, which would then take the key of the next |
| Replay the earlier iteration as version 0 | The marker 0 would last for the generation, and the later iteration would take the old branch |

These rules parked a run after any reset to before a wait, and gave a loop whose iterations took both branches no right choice.

### One list

The third design keeps the rules' claim and replaces their three structures (the hashes of operations, the hashes and counts before markers, and the
name of the next step) by one ordered list, `UnrepeatedEntries`. The fourth rule becomes general: **while the run's history is a prefix of the
discarded one, the discarded history decides a call as a replay would.** A marker there gives its version. Any other entry gives version 0, which stands
only if the handler then attempts that entry. Before a later marker of the change, version 0 is not recorded, and so ends with its iteration.

Equal names are not enough for "prefix", which was the mistake of 2a8533a3. After `risky = assess()` returns another result, `if (risky && getVersion(...) == 1) screen; charge`
reaches a call that the discarded execution never passed, and version 0 leads to the discarded `charge`. So each element has a hash of its outcome, and a new time,
random value or choice ends the prefix. A wait has its outcome only when it resolves, so the list is now updated where the history is appended, and not at the commit.

Two further cases came up while writing it:

- A call that new code has moved above the position replays as 0 from the kept entries, and then replaced a discarded marker of version 1. The run now parks at that marker's place.
- A replayed call can follow a step whose result is still buffered. If the replay fails, the worker commits that step and nothing of version 0.

A lost task follows the same principle, that only the run's own record proves anything. A build that declares a change records the start of each step until the run
has a version of it. A reset can therefore ignore the lost tasks of such builds, which it could not while "covered" rested on other runs.

### Histories that cannot be told apart

In each row the two columns have the same entries, the same ledger, and the same calls of the new code up to the call in question. A reset parks in these cases,
and where a bound is exceeded: 512 entries, 64 builds, or the ledger's single time of loss for each build.

| What the run has | Version 0 is right | The latest is right |
|---|---|---|
| Discarded: `charge` failed, `notify`. Since: `charge` completed, the call | The old code was `try { charge } catch {}; notify`, and the change replaces `notify` | `notify` was in the `catch` block, and the change adds a check |
| Discarded: `a` failed. Since: the call, whose version 0 leads to `b` | The change replaces `a`, and the fix has also put `b` before it | A bad build had put `a` before the call, and is rolled back |
| Discarded: a time or a result, `charge`. Since: another time or result, the call | The change replaces `charge` | The first value had bypassed the call |
| Discarded: `charge`, marker 1. Since: no `charge`, or another value, and the call | `charge` was the old branch of an earlier iteration | The fix has removed `charge`, and this is the marker's call |
| A lost task of a build without the call. Discarded: a wait. Since: the call | The task had begun `charge` behind that wait | It had begun nothing, or a step outside the change |

One rare case parks although it could be decided: the start of a step is recorded, its task is lost, the next build fails the run, and the reset discards earlier entries,
which the run repeats. The start has no name, so nothing would check that the handler reaches the same step.

Executing the new code a second time against the whole discarded history would decide the first row if one accepts that the old code had the same structure, as a replay does.
It needs a second execution of the handler, also in a sidecar's host, and a mapping of its calls to those of the real execution. It was not built. So a forced reset that discards
a step of the failure path still parks at the next change, where 0.4.0 guessed the latest version.

A build of 0.4.0 adds one pair without any reset. It has lost a task, and has never made the call in the partition. It may lack the call and be inside the old branch, or have
it and be before it. That parks. If it has made the call, it may still have been on a path without it. Parking there too would stop runs at every change after each leader change
of a rolling upgrade, although their code is unchanged, and such workers cannot be made to record anything. That one case keeps the rule of 0.4.0, and is listed among the assumptions.

### The promise

`VERSIONS` had gained two clauses. The one about undeclared builds describes the pair above, so it is now an assumption, and the promise has its words of 0.4.0 again.
The one about resets allowed parking whenever "the entries do not show the branch", which covered cases that a replay decides. Resets now have a promise of their own.

An operator's choice has a time, and [overrides only earlier evidence](bugs/versions-04-chosen-version-executes-both-branches.md). Routing the run only to builds that
declare the change was rejected, since a disabled call is declared as well.

## Cost

Until a run has a version of each change that its build declares, each task that begins with a step has one more commit and round trip, and one more replay
if its history is short. Before, that ended once the partition had seen the calls. A call on a rare path now costs this for as long as it exists. It was counted
(`ResetVersionTest`), not timed. A task also carries the declared change IDs, and a reset run up to about 8 KiB of hashes. Other workers pay nothing. A worker scans its class path at the start even if it has an explicit build ID. A run holds a few bytes between such a commit and its step.
