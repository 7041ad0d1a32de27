# A type ID is passed to a field that only shares its Java name

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

Beans round-trip, and Jackson's annotations apply (VALUE-2). The second release decodes both classes, and the changelog
names no upgrade step for them (UPGRADE-1).

## How it showed

Both base classes have `@JsonTypeInfo(property = "type")` and a Java field `type`.

- The field has `@JsonProperty("scheme")`. A step that returns the class parks its run with `Unrecognized field "type"`.
- The field is a `@Nullable` enum that each subclass's constructor sets. The valid event
  `{"type": "payment.succeeded", "cents": 5}` throws `PayloadDecodeException`, because the ID is no constant of the enum.

## Runs

`journal/reproductions/type-id-reaches-unrelated-field.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| Field `type` | 2 | Parked; the event does not decode |
| Field `category` (control) | 1 | Both correct |
| Field `type`, at ea95f00 | 1 | Both correct |

## Cause

`FieldIntrospector.findTypeResolver` overrides `visible = false` whenever the base class has a field with the Java name of
the ID's key. It checks neither the field's JSON name nor whether its type can hold the ID.

## Fix

The ID reaches no field that `@JsonProperty` renames, and no enum that lacks a constant for a subtype's name. A textual ID
reaches no number (`typeIdDoesNotReachANumericField`).

## Test

The `AnnotatedClassTest.typeIdDoesNotReach*` tests failed without the fix. The script exits with 0.
