# A step result silently lost a field

Found by an independent tester, a model, at ea95f00. Promise: VALUE-1, VALUE-8.

Status: fixed

**How it showed.** A step returned an object with `paidCents=950`, and the handler got 0. Subclasses of the
declared type and of collections also lost fields.

**Cause.** The round-trip check trusted `equals`, which may compare only an ID.

**Fix.** `ValueComparison` compares classes and the fields that `MappedFields` lists, also inside containers.
`equals` decides only for JDK values and for classes with a serializer or codec of their own.

**Cost.** A class with a cache field that is neither `transient` nor ignored now parks its run.

**Test.** `MappedClassTest.recordedValueThatWouldChangeParksTheRun` failed without the fix. The tester's
script exits with 0.
