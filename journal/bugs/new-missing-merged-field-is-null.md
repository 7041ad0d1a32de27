# A missing field is silently null if it is merged

Found by an independent tester, a model, at 7e28daf0. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-4.

## How it showed

The input `{}` reached the handler with `cents` null, although that `Long` is neither `Optional` nor `@Nullable`. It takes `@JsonMerge`, or a mapper
with `defaultMergeable(true)`, which disables the check for every field that is no primitive. It showed in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/missing-merged-field-is-null.py
```

## Control run

Without merging (`CONTROL=1`) the run parks.

## Cause

`RequiredFields.isMerged` exempts each merged property, also one without an initial value to merge into.

## Fix

`FieldTrackingDeserializer` also tracks Jackson's merging property, so `RequiredFields` needs no exemption for it.

## Test

`AnnotatedClassTest.missingMergedPropertyIsRefusedButNullIsNot` failed without the fix. The script exits with 0.

## Cost and limits

A merged property that may be absent needs `@Nullable`, as at ea95f00.
