# A transient field with a getter was stored

Found by an independent tester, a model, at ea95f00. Promise: VALUE-2.

Status: fixed

**How it showed.** A `transient` password appeared in the history.

**Cause.** Jackson drops a transient field, but still writes its getter.

**Fix.** `TransientProperties` omits the getter, unless `@JsonProperty` or `@JsonGetter` is on it. The field
is still read, because earlier histories contain it.

**Cost.** Existing histories keep what they stored.

**Test.** `MappedClassTest.excludedFieldIsNotStored` failed without the fix. The tester's script exits with 0.
