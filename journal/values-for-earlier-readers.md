# Values for earlier readers

## Problem

Three wrong values of the upgrade from 0.3.0 were known from reading. The class in each case has a Jackson 3 converter from euros to cents.

| Case | Without the fix | Reproduced with |
|---|---|---|
| A client of 0.4.0 sends 12 euros to a worker of 0.3.0 | The handler gets 1200 | Real processes, with an open wait and with a task in progress |
| A client of 0.4.0 reads a step result of 7 euros from 0.3.0 | It gets 0 | The same processes |
| A new run caches a price, or `readerForUpdating` decodes it | A run of 0.3.0 goes on with 5 in place of 500 | `CodecVersionTest` |

Reading for the fixes found more of the kind: events and inputs that a client reads from a history or from a partition at version 3,
what a handler of 0.4.0 sends to another run, what a client of 0.3.0 reads, and a new run that reads an earlier run's cache.

## A mark on the payload

| Option | Result |
|---|---|
| Upgrade such clients last | The former state. Nothing enforced it, and it did not cover handlers |
| Write the form of 0.3.0 until the cluster has version 4 | Not built. Workers of 0.3.0 outlive the switch, and the sender does not know the run's worker |
| Mark every payload of 0.4.0 | Not built. No client could be upgraded before the nodes, and every send would exclude workers of 0.3.0 |
| Mark by class | Not built. Most Kotlin classes have the same JSON in both releases, and `Object` fields hide their classes |
| Encode again by the rules of 0.3.0, and mark a value that then reads differently | Chosen |

The first version encoded every value twice, except plain records of scalars. An application's codec may store a blob for each call, so that is not free.
An introspector now notes the first class with Kotlin metadata, a Jackson 3 annotation or a `JsonNullable`. A process without one reads one volatile field for each value.

| Reader of 0.3.0 | What keeps `needs_current_codec` from it |
|---|---|
| A node | The client's router refuses while its map is below version 4. The check is at dispatch, because a new client has no map at admission |
| A replica | A partition at version 3 refuses the field's number |
| A worker that gets a task | Storing the payload raises the run's least worker protocol version |
| A worker that has a task | A commit whose wait resolves with such an event ends the task, and its answer omits the entry |
| A client | The leader refuses the query |

A marked payload is decoded by the present rules at every position of a history, because no earlier worker can have had it.

## Histories

An entry's `codec_version` and the run's `CodecRecord` already name the writer of a step result, so `HistoryItem` and `LoopInfo` only had to use them.
A query's result now has the count of unmarked events. Its absence tells the client that the partition precedes version 4.

## Caches

Whether a handler reads a cached object cannot be seen: the read is a field access in the application. Two programs can make the same calls to the SDK
and differ only in that read, so no SDK can park the one and not the other. What can be seen is that a value exists which depends on the rules.

So a decoding by a handler or step is now compared, like one outside of runs. After a difference, every run of the process whose handler has the other rules
parks for `NO_SHARED_VALUES`. Unlike a static field, a cache has the value of the first run in each process, so the check does not end with the first commit.
The cost is that an open run of 0.3.0 also parks if a step decodes such a value and caches nothing.

A run's own input, events and step results are not compared, also as an `EncodedValue`. A handler that reads another run's event from a cache
changes with every restart of its worker, under any release.

For `readerForUpdating`, two new objects are decoded and compared. If the JSON is only a part of a value, that fails, and the update counts as a difference.
