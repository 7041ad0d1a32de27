# A codec that delegates to JacksonCodec changes the order of recorded sets in the upgrade

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

A value replays by the decoding rules of the SDK that recorded it (UPGRADE-1, VALUE-9; docs/values.md, Values of earlier
releases). The second release's documents offer "implement `PayloadCodec`", and the changelog has no step for such a codec.

## How it showed

The workflow's codec passes both calls to `JacksonCodec.DEFAULT`, as one that encrypts or compresses would. Its handler ships
each item of the input set `["z", "b", "a"]` and waits after each. The worker is stopped during the first wait and started
with the new SDK. The run completes after shipping "a" twice and "z" never. No fault is needed.

## Runs

`journal/reproductions/wrapped-codec-changes-set-order.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.
It also needs `OLD_HOME`, a build of ea95f00.

| Case | Runs | Outcome |
|---|---|---|
| Delegating codec | 2 | a, b, a |
| `JacksonCodec.DEFAULT` (control) | 1 | a, b, z |

## Cause

`VersionedCodec.toFirstStrict` returns any codec other than a `JacksonCodec` unchanged, although the rules of
`JacksonCodec.DEFAULT` and `createMapperBuilder` behind it have changed. The run's `CodecRecord` is correct, but the version
does not reach the inner codec. From reading, the other differences of version 2 change in the same way.

## Fix

The version is set for the thread while a value is decoded, and every `JacksonCodec` selects its rules by it. So does
`VersionedMapper`, which `createMapperBuilder` builds, with its readers. A codec that decodes on another thread, or with a
`MappingIterator`, still gets the current rules.

## Test

`CodecVersionTest.codecThatDelegatesToJacksonKeepsTheRulesOfEarlierWorkers` failed without the fix. The script exits with 0.

`codecThatCallsAMapperKeepsTheRulesOfEarlierWorkers` failed without `VersionedMapper`.
