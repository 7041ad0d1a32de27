# A collection without a setter decoded as empty

Found by an independent tester, a model, at ea95f00. Promise: VALUE-1, UPGRADE-1.

Status: fixed

**How it showed.** A bean with `getParcels()` and a field `mParcels` had no parcels as an input, a step result
or an event.

**Cause.** The strict mapper disabled `USE_GETTERS_AS_SETTERS`, and skipped the property as a derived value.

**Fix.** `SetterlessCollections` replaces the elements of the collection that the getter returns. If the
getter returns a copy or a read-only view with other contents, decoding fails. Values that the second release
decoded keep their empty collection in a replay.

**Cost.** None.

**Test.** `CodecVersionTest.collectionWithoutASetterIsEmptyOnlyWhereTheSecondReleaseDecodedIt` and
`MappedClassTest.collectionThatNothingCanFillIsAnError` failed without the fix. The tester's script exits with
0.
