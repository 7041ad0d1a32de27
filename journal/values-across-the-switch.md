# Values across the switch to version 4

## Problem

Three wrong values were known from reading. Each was reproduced by a test before its fix, and the work on the second found a fourth.

| Case | Without the fix | Test |
|---|---|---|
| `{"cents": 1, "amount": 2}` with `@JsonAlias("amount")` | 2 | `AliasConflictTest` |
| A worker of 0.4.0 loses a task of version 3, and the next task has version 4 | The step runs again with its key, and with 5 in place of 500 | `LostVersion3TaskTest`, `CodecVersionTest` |
| A handler that was cached at version 3 resumes at version 4 | It drops a field of a new event | `VersionSwitchTest` |
| The application decodes a value into a static field | A run of 0.3.0 goes on with 5 in place of 500 | `CodecVersionTest` |

The tests use the real dispatcher, engine and SDK in one process. None has a process of 0.3.0. The simulator has no node at version 3, so `format-sweep` checks only the ledger's part.

## Two names for one field

| Option | Result |
|---|---|
| Refuse every second key | Not built. A sender may write both names during a rename, and so may a writer that maps a Kotlin class by its fields and getters. No value is lost if the two are equal |
| Keep a copy of each aliased value, and compare | Not built. A recursive class would hold the payload once for each level |
| Keep a digest of its tokens, and skip an equal repetition | Chosen |

The repetition must be skipped: Jackson fails on a record's component that follows the last one, and would add a merged list twice.
Values that differ only in their text, such as `1` and `1.0`, are refused. A class without aliases keeps its deserializer, so its code path is unchanged.

## A lost task

The node names the builds that may have lost a task, with their protocol versions. It omits the task's own build, and a worker of protocol 4 has the rules of version 3 until the switch.

| Option | Result |
|---|---|
| Always give the last entry the earlier rules | Not built. The first new event of every open run would lose its Jackson 3 names |
| Do so after a loss by any build | Not built. Every failover, months later too, would do that to the runs that were then runnable |
| Log a worker as a build of protocol 3 until the switch | Not built. A leader of 0.3.0 logs it as 4, and a second build also blocks a `catch` of decoding errors |
| Store the time of the switch, and flag a task whose run was runnable by then and may have lost a task since | Chosen |

A task that continues past the switch keeps its run runnable, so the flag covers its later entries. A cached handler does not, and is now replayed when its task has another version.
The first test for that passed without the fix, because a handler with a short history is never cached.

Losses are known for a build, not for a run. So a run that was runnable or parked at the switch can get the earlier rules for one entry without need. They are those that it had a moment before.

## A value in a static field

No replay is right for all runs: one static object serves a run of 0.3.0, which acted on 500, and a new run, which must get 5. Whether a handler reads the object cannot be seen.
So the run parks, as for [shared sets](ambiguous-replays.md), and one assumption covers both.

| Option | Result |
|---|---|
| Park if the application has decoded any Kotlin or Jackson 3 class | Not built. Most such classes decode alike, and every open run of a Kotlin application would park |
| Copy the tokens, decode them again with the rules of 0.3.0, and compare the objects | Chosen |

Only a decoding outside of handlers and steps, or in a class initializer, is compared, until the first difference. Records of plain scalars are skipped, and so is JSON that 0.3.0 refuses.
Inputs, events and step results are never compared. A client's decoding of a result is, so it takes two decodings, and a result with a Kotlin `object` makes the workers of that process ask for the assumption.
While the cluster has version 3, new runs park too, because a worker of 0.3.0 may get their next task.

One decoding of a record with a list of two records took these times. Each is the best of 10 rounds in a process, for three alternating pairs of processes on four shared cores.

| Decoded | Before, in µs | After, in µs |
|---|---|---|
| By the SDK, as an event is | 1.3, 0.9, 0.6 | 1.2, 1.2, 0.6 |
| By a handler itself, which inspects the stack for a class initializer | 1.3, 0.6, 0.6 | 8.1, 8.0, 8.1 |
| Outside of runs | 1.1, 0.6, 0.6 | 3.4, 3.4, 3.7 |

Caches that handlers or steps fill, and `readerForUpdating`, were added [later](values-for-earlier-readers.md#caches).
