# A Lombok builder with a default never decoded

Found by an independent tester, a model, at ea95f00. Promise: VALUE-2.

Status: fixed

**How it showed.** The run parked with `field /quantity$value: the field is missing`.

**Cause.** The builder's own fields counted as required properties.

**Fix.** `RequiredFields` requires only those properties of a builder that the built class has.

**Cost.** None.

**Test.** `MappedClassTest.ordinaryValueRoundTrips` and `builderStillRequiresThePropertiesOfItsClass` failed
without the fix. The tester's script exits with 0.
