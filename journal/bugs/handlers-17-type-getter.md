# A polymorphic class with getType() had a repeated key

Found by an independent tester, a model, at ea95f00. Promise: VALUE-2.

Status: fixed

**How it showed.** Its run parked with `Duplicate field 'type'`.

**Cause.** Jackson writes both the type ID and the property.

**Fix.** `TypeIds` omits the property, and `FieldIntrospector` passes the type ID to a field of that name.

**Cost.** None.

**Test.** `MappedClassTest.ordinaryValueRoundTrips` failed without the fix. The tester's script exits with 0.
