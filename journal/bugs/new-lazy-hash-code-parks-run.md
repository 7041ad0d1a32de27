# A value whose hashCode() caches its result parks its run

Found by an independent tester, a model, at 8bf1b795. ea95f00 does not have it. By the code it is a regression of 69529823.

Status: fixed

## Promise

VALUE-2 and UPGRADE-1. VALUE-8 refuses only a value that would decode to another one. CHANGELOG.md says to mark caches `transient`,
but this value decodes with equal fields: the check itself makes them differ.

## How it showed

A class has `private int hash`, which `hashCode()` fills on its first call, as `String` does. The application never calls it.
As a step result or a workflow result, the value parks its run with "value.hash changes to another java.lang.Integer", so the step
runs again at each retry. `MailrunClient.start` throws `IllegalArgumentException`. All three showed in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/lazy-hash-code-parks-run.py
```

## Control run

If the application calls `hashCode()` first (`CONTROL=1`), or with ea95f00, all three succeed.

## Cause

`ValueComparison.isHashCodeCache` is meant to skip such a field. It reads the field, which is 0, and then calls `hashCode()`, which fills it.
The two differ, so the field is compared, and only the original's is filled by then.

## Fix

The check calls `hashCode()` before it reads the field. It does so for the copy too, so a flag beside the cache is equal in both.

## Test

`OmittedFieldTest.hashCodeThatTheCheckItselfCachesIsNoChange` failed without the fix. The script exits with 0.
