# A static value gets the decoding rules of the run that initializes its class

Found by an independent tester, a model, at 87530cf7. It is a regression of aaf94c5f, and takes an upgrade from ea95f00.

Status: open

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

## Proposed fix

Do not let a run select the rules inside a class initializer. Runs of both SDKs can only agree on a shared value if every decoding that the
application starts itself has one set of rules, which for a set is the order of ea95f00.
