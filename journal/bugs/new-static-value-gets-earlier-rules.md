# A static value gets the decoding rules of the run that initializes its class

Found by an independent tester, a model, at 87530cf7. It is a regression of aaf94c5f, and takes an upgrade from ea95f00.

Status: fixed for class initializers. In the case at the end, [the run parks](../ambiguous-replays.md)

## Promise

VALUE-1 and UPGRADE-1.

## How it showed

A workflow class decodes a set of parcels into a `static final` field, and is registered by a method reference. A new run ships the first
parcel on a new worker. The next new worker first resumes a run of ea95f00. The new run, which no earlier SDK has executed, then ships `b`
again under another key, and never `a`, in 2 of 2 runs.

```sh
OLD_HOME=../release-ea95f00 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/static-value-gets-earlier-rules.py
```

## Control run

If the run of ea95f00 gets no task (`CONTROL=1`), or before aaf94c5f, the new run ships each parcel once.

## Cause

The class is initialized on a handler's thread, so `VersionedCodec.runHandler` selects that run's rules. The value then serves all runs of
the process, and two workers of one build disagree. From reading, a cache has the same effect, and the earlier rules also empty a
collection without a setter.

## Fix

Inside a class initializer, no run selects the rules. The stack is inspected only if the earlier rules would apply.

## Test

`CodecVersionTest.staticValueIgnoresTheRulesOfTheRunThatInitializesItsClass` failed without the fix. The script exits with 0.

## Still open

A set that the application decodes outside a handler, or in a class initializer, has another order than under ea95f00, also for
that release's open runs. `CodecVersionTest.setThatIsDecodedOutsideAHandlerKeepsItsOrderInAnEarlierRun` is expected to fail.
From reading, a cache that handlers fill still gets the rules of the first run.

**Failed attempt.** Decoded sets were of a subclass of `LinkedHashSet` that iterates in hash order on the thread of an earlier run.
That test passed, but 10 other cases of `CodecVersionTest` failed, such as those in which an earlier run reads a value of this release.
Restricting the subclass to the application's decodings was not built, because the attempt also failed for `List.copyOf` of the set.

**No complete fix exists.** Let a static field hold that list, which is an immutable object of the JDK. A run of ea95f00 has iterated over it in
hash order, and a run of 8bf1b795 in the stored order. One worker must replay both. Hash order for all would also break the documented
rule that sets keep their order.
