# Registering another handler class of the same JAR keeps the build ID

Found by an independent tester, a model, at c182902c. ea95f00 does not have it.

Status: fixed

## Promise

DEPLOY-3, DEPLOY-5, and that a program that follows the docs of ea95f00 keeps working.

## How it showed

One class path has `OrderV1` and `OrderV2`, which adds a `getVersion`. An argument selects the handler, as a canary's flag would.
The old worker is killed in the step of the old branch. The new worker then executes the new branch too, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/build-id-ignores-registered-handler.py
```

## Control run

Only the old branch executes with explicit build IDs (`CONTROL=1`), and with ea95f00.

## Cause

`BuildIds.addClasses` adds the registered handlers to a sorted set that already has every class that uses `WorkflowContext`.
So the checksum no longer depends on what is registered. From reading, a switch to a fixed handler also retries no parked run.

## Fix

The checksum also covers each workflow's name and the class file of its handler, sorted by name. A lambda has no class file, so
two lambdas of one class still share an ID, as at ea95f00.

## Test

`BuildIdsTest.changesWithTheRegisteredHandler`. The script exits with 0.

## Cost

Workers of one JAR that register different workflows count as different builds.
