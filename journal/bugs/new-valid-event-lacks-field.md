# Valid events of two common Jackson types fail as "the field is missing"

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

Records and beans are mapped as Jackson maps them, with its annotations (VALUE-2).

## How it showed

`{"type": "card", "cents": 4200}` throws `PayloadDecodeException` and becomes a dead letter with each of these types:

- `record Card(String type, long cents)` of a sealed interface with `@JsonTypeInfo(property = "type")`. The error says that
  `/type` is missing.
- A bean whose `@JsonAnyGetter` map also has a plain setter, as Lombok's `@Data` generates. The error names the map's field.

## Runs

`journal/reproductions/valid-event-lacks-field.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`. Both types failed in 2 of 2
runs, and in one at ea95f00. Both decoded with a plain `ObjectMapper` (control, 1 run).

## Cause

`FieldIntrospector.findTypeResolver` passes the type ID on only if the declared base type has the field, which an interface never
does. `RequiredFields` requires the property of the map's setter, which no writer emits.

## Fix

The type ID is also passed on if a subtype requires the field, and the other subtypes skip it. The map of an any-getter is
not required. Both changes only remove errors.

## Test

`AnnotatedClassTest.typeIdReachesTheFieldOfOneSubtype` and `mapOfAnAnyGetterIsNotRequired` failed without the fix. The script
exits with 0.
