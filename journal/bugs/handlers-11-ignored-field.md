# An ignored property parked the run

Found by an independent tester, a model, at ea95f00. Promise: VALUE-2.

Status: fixed

**How it showed.** `@JsonIgnore` on a record component or getter, and `@JsonIgnoreProperties`, parked a run
whose step returned the value.

**Cause.** The checks for missing and for changed fields looked for the annotation only on a field.

**Fix.** Both take the ignored names from Jackson's description of the class.

**Cost.** None.

**Test.** `MappedClassTest.excludedFieldIsNotStored` failed without the fix. The tester's script exits with 0.
