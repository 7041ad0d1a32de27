# A getter with @JsonProperty loses its value if its field is transient or ignored

Found by an independent tester, a model, at bf3837bc.

Status: fixed

## Promise broken

VALUE-1, and docs/values.md: a `transient` field is stored if its getter has `@JsonProperty`.

## How it showed

An input and a step result with one tag reach the handler with none, and without an error. The getter has
`@JsonProperty` and no setter. Its field is `transient`, or has another name and `@JsonIgnore`.

| `journal/reproductions/annotated-getter-loses-value.py` | Outcome |
|---|---|
| At d1b54075 | Both classes lose the tag |
| With setters (`CONTROL=1`) | Both keep it |
| At ea95f00 | Both lose it, so it is no regression |

## Cause

Jackson writes the getter, and assigns no transient or ignored field. `SetterlessCollections` does not count such a field
as storage, so `RequiredFields` takes the property for a derived one and skips it. The round-trip check omits the field.

## Fix

The class, now `SetterlessProperties`, sets the transient field of an annotated getter, of any type, and the check compares
that field. If the names differ, it fills the getter's collection when only excluded fields refer to it. A getter that
already yields the JSON is left alone, so that a derived value need not be decodable. Values of the second release replay
as before.

## Cost

Each such property is encoded twice more while it is decoded. The time was not measured.

## Test

`MappedClassTest.excludedFieldWithAnAnnotatedGetterNeedsNoSetter` and `transientFieldWithAnAnnotatedGetterIsCompared` failed
without the fix. The script exits with 0.

## Limits

From reading: a getter counts as derived if neither its name and type nor the identity of its collection link it to the
excluded field.
