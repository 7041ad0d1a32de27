# A bean with an acronym property never decoded

Found by an independent tester, a model, at ea95f00. Promise: VALUE-2.

Status: fixed

**How it showed.** With a field `URL` and its accessors, an event needed both `url` and `URL`.

**Cause.** Jackson makes two properties of them, and each was required.

**Fix.** `RequiredFields` tracks them as one, so either key is enough.

**Cost.** None.

**Test.** `MappedClassTest.acronymPropertyDecodesFromEitherName` failed without the fix. The tester's script
exits with 0.
