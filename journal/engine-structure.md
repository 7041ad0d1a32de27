# The structure of the engine

## The problem

About fifteen commands were to be added side by side. A review of 0.3.0 counted what stood in their way:

- A command with an index and a query touched about 16 files in 7 modules. Seven classes enumerated the
  kinds of commands, and `modifiesRun` inferred from result codes whether a run had to be stored, so a
  new command could silently go unstored.
- 69 version checks were spread over 28 files, and 21 files knew rewinds, lags or epochs.
- 50 of the engine's 76 classes formed one cycle.

Version 4 also had to replace the rules of time, deliveries and restores, while entries of versions 1 to 3
still apply bit for bit: replicas of two releases execute one log and copy each other's rows.

## The safety net came first

`ReleasedVersionsTest` compares digests of results and rows with those recorded from the three releases.
Its 12 seeds used hardly any field of version 3. I added 12 with epochs, uptimes, builds, exports, tasks and
sequences of versions and restores, and left the earlier digests unchanged.

I assumed that those sufficed. Once the rules had names, that could be tested: force each of the 38
methods of `EarlierLogRules` to its present value, and see whether a digest changes.

| First noticed by | Rules |
|---|---|
| The 12 earlier seeds | 24 |
| The 12 new random seeds | 4 |
| Nothing | 10 |

Three scripted seeds (`ScriptedCases`) then covered six of the ten, such as a drain of more than one page, a
refused last forward and a run that crashes 16 times. They showed that rows enter a digest only at the end
of a stage, so that a value which is overwritten within it goes unnoticed; the crash case digests each step.
Of the other four, `reservesPrecedingBytes` and `recordsFailedBuilds` concern fields that no earlier log has,
`compressesRecords` acts after the digest and has its own test, and for `deletesSmallRunsAtOnce` I found no
log in which the two rules differ.

Two unrelated commits broke the recording within an hour, without any test noticing: the workload must
compile against the jars of 0.1.0, which no build has. Run the script after any change of that directory.

## Earlier versions

| Option | Cost | Verdict |
|---|---|---|
| A frozen copy of the engine for versions 1 to 3 | About 6,000 lines, by the review's estimate, and two caches across the switch | Rejected unbuilt |
| Delete the 39 checks that change no result | Rows would differ, so replicas that stopped at different indexes would need a snapshot | Rejected unbuilt: the digests would no longer hold |
| One interface for everything | Time and deliveries have state, and were about to be replaced whole | Used only for single rules |
| Named rules, and replaceable parts that are opened from the metadata | 38 methods, 4 parts | Chosen |

`Migration` opens the clock, the delivery rules, the restore and the ledger of builds. A version switch writes
the metadata, converts it, and opens them again. It is thus a restart, which already had to be harmless, and
the conversions are plain functions of `PartitionMetadata`. The clock is the exception: versions 2 and 3 read
the previous entry's upper bound, which they do not store, so one clock object spans versions 1 to 3.

As a check of the hand-over, I compared the simulator's hashes of all frames before and after, for three seeds.
Two were equal. The third differed in 28 frames, and those that I read differed only in the status byte of a
listing cursor, which is now always 0. The commit that introduced the handlers changed none of the three outcomes.

## Old runs

The plan was to convert a run at its first command. But a task or a delivery can be built from a run that has
had no command since the switch, and only the leader does that. A conversion at a read that marks the run as
changed would make the leader's rows differ. So `upgradeRecord` is an idempotent function that runs at every
decoding and after every change, and never counts as a change. The record in memory is always converted, and
the next change, the sweep or a restore stores it. Running it only at decoding is not enough: whether a run is
decoded again between two commands depends on the cache, which differs between replicas.

The search for the last read of version 1, and the inference of the codec, stay lazy. They read the history,
and the search withholds the run's tasks, which at an arbitrary command would fail a commit in flight. Their
code is in `migration.record`; the engine keeps the state `read_search`.

The sweep starts again at version 4 if the partition has runs from before version 3. A report of progress
from a scan at version 3 could be applied after the switch, so reports now say which kind of scan they are from.

## Commands and indexes

A handler has the validation, permission, first version and prefetch of its command, and returns whether the run
changed. The review suggested protobuf options. I did not use them: the permission of a send depends on its
fields, and the SDK would have to load descriptors at its start. The first version follows from field numbers
instead. The client's deduplication period, which cannot be in the engine, has a safe default and lists only exceptions.

I followed CONTRIBUTING.md on a throwaway branch, up to a request against a running node:

| Addition | New files | Edited files |
|---|---|---|
| Command | Handler, `package-info` | Two `.proto` files, one line in `CommandHandlers` |
| Index | 1 | One line each in `Table` and `RunIndexes` |
| Route | 1 | One line in `RouteTable`, `openapi.yaml` |
| Metric | 0 | `NodeMetrics` and its caller |

That is 8 files in 3 modules for a command with an index, without its test and without a query.

One cycle remains, between `sdk` and `sdk.internal.codec`. Public types such as `JacksonCodec` delegate to classes
that take public types, and applications depend on their package. `ArchitectureTest` names the exception.

## The cost

The benchmark validates and applies starts, sends and commits of 10,000 runs in random order, builds their tasks,
and makes checkpoints. It takes 3.1 to 3.5 µs of thread CPU for each command on 0.3.0. Separate JVMs varied by 30% on
the loaded machine. So the versions ran in one JVM under class loaders of their own, in 60 alternating rounds. The
table has the median ratio to 0.3.0 in each of three JVMs.

| Version | Ratio to 0.3.0 |
|---|---|
| 0.3.0 against itself, twice | 1.008, 1.007, 1.005; 1.018, 1.020, 0.990 |
| The rules behind interfaces | 1.027, 1.054, 1.008 |
| With handlers and `RunIndex`, twice | 1.054, 1.076, 1.044; 1.056, 1.044, 1.039 |
| The final state, with the other changes of version 4 | 1.060, 1.056, 1.035 |

The goal was no cost, and it is missed by about 5% of the engine's time, or 0.15 µs a command. I guessed that
the calls through `RunIndex` were the cause, and tried:

| Change | Ratio without, then with | Kept |
|---|---|---|
| An abstract class, for virtual calls | 1.056, 1.044, 1.039; 1.046, 1.057, 1.051 | No |
| An unrolled loop, so that each call has one target | 1.027, 1.055, 1.076; 1.033, 1.041, 1.061 | No |
| No slot for a group in the indexes that have none | 1.064, 1.035, 1.082; 1.056, 1.021, 1.051 | Yes, in a general form |

Only the smaller object helped in every JVM, which points to cache misses and not to calls. The profile shows no other
new method above 1%; encoding and decoding the record take 30%. I did not measure a whole cluster.
