# A derived collection overwrites its source if the class has an ignored field

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

Beans round-trip, and a handler gets the value that was sent or an error (VALUE-1, VALUE-2). docs/values.md recommends
`@JsonIgnore` for caches. The second release decodes both classes correctly.

## How it showed

Both classes have an unrelated `@JsonIgnore` field and a getter that derives a collection.

- `getWeights()` returns `gramsByParcel.values()`. A step that returns the class parks its run.
- `getShippable()` returns the list `parcels` unless the pickup is held. The event `{"parcels": ["a", "b"],
  "isHeld": false, "shippable": ["a"]}` reaches the handler with the parcels `["a"]`, and no error.

## Runs

`journal/reproductions/derived-collection-is-overwritten.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| `@JsonIgnore` field | 2 | Parked; a parcel is lost |
| `transient` field (control) | 1 | Both correct |
| `@JsonIgnore` field, at ea95f00 | 1 | Both correct |

## Cause

`SetterlessCollections.hasUnmappedField` counts every field without a mutator, also an ignored one, and does not relate
it to the getter. Every collection getter of such a class is then filled. `isStored` takes any instance that the getter
returns twice for the property's own storage, so `replaceElements` clears a view, another property's list or a static
list. A view from `Map.values()` never equals the decoded list, so it always fails.

## Fix

An ignored field no longer counts as the storage of a getter. A model then showed the same loss beside any other unmapped
field. Now a collection is filled only if a field that no other property sets holds that instance, directly or in its
object. Two getters of one collection with different elements are an error.

A derived copy was also an error if it preceded its source in the JSON, whose order varies between JVMs. Such a property is
now tried again after the others.

## Test

`AnnotatedClassTest.derivedCollectionDoesNotOverwriteItsSource` failed without the fix. The script exits with 0.
`secondGetterOfACollectionDoesNotOverwriteIt` and `MappedClassTest.derivedCollectionMayPrecedeItsSource` cover the later cases.
