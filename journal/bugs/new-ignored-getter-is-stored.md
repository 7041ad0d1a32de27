# A secret whose getter has @JsonIgnore is stored if its name starts with capitals

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

Jackson's annotations apply, and what `@JsonIgnore` excludes is not stored (VALUE-2; docs/values.md, Types). The second
release does not store the field.

## How it showed

A class reads `CVV` in its `@JsonCreator` and has `@JsonIgnore` on `getCVV()`, which is Jackson's idiom for a property that
is read and never written. A handler returns an instance, and `GET /v1/runs/card` shows
`{"holder": "h", "CVV": "secret-737"}`. With the codec alone, `xToken` behaves in the same way.

## Runs

`journal/reproductions/ignored-getter-is-stored.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| Field `CVV` | 2 | Stored and shown |
| Field `cvv` (control) | 1 | Not stored |
| Field `CVV`, at ea95f00 | 1 | Not stored |

## Cause

`FieldIntrospector.findNameForSerialization` makes such a field an explicit property. It looks for `@JsonIgnore` on the
field only, and Jackson does not link the getter, which it names "cvv", to that field.

## Fix

The field is not made a property if an accessor with its name, in any case, has `@JsonIgnore`.

## Test

`AnnotatedClassTest.creatorPropertyWithAnIgnoredGetterIsNotWritten` failed without the fix. The script exits with 0.
