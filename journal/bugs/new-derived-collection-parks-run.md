# A derived collection whose size differs from its JSON parks the run

Found by an independent tester, a model, at 8edfeafe. Promise: VALUE-2, and a program that worked with ea95f00 keeps working.

Status: fixed

**How it showed.** A bean has a field `deadlineList` behind `getDeadlines` and `setDeadlines`, and a derived
`getExpired()`. Three runs parked with "the property has no setter, and its getter returns no modifiable collection of its own":

- A replay of a recorded step result, after a deadline had passed. A deploy that changes such a getter would do the same.
- An input whose sender has computed another `expired`.
- A new step result with a derived map, whose null value `@JsonInclude` omits.

**Runs.** `journal/reproductions/derived-collection-parks-run.py` parked all three, twice. All complete at ea95f00, and with
`CONTROL=1`, which names the field `deadlines`.

**Cause.** `SetterlessProperties.hasUnmappedField` goes by names, so `deadlineList` counts as unmapped although a setter
assigns it. `fillUnmappedCollection` then requires that each derived collection has the size of its JSON.

**Fix.** Each settable property without a field of its name accounts for one field that equals its value. Another size
is an error only if a stored field is left, which could hold the elements.

**Test.** `AnnotatedClassTest.collectionIsDerivedIfSettersAssignEveryField` failed without the fix. The script exits with 0.

**Cost.** None. Beside a field that is left, a derived collection cannot be told from a copy, so its size must still match.
