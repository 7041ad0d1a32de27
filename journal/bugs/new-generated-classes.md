# Ordinary builder and creator classes did not round-trip

Found by `GeneratedClassTest`, which a model wrote. Promise: VALUE-2.

Status: fixed

**How it showed.** 39 of the first 300 generated classes failed, some of them through a mistake in the test. A
`@Jacksonized` class with a derived getter, a field such as `eTag`, or an omitted null parked its run, and so
did a `@JsonCreator` class with such a field. A `@JsonIgnore` field `xToken` was stored through its getter.

**Cause.** Jackson names `getETag()` "etag" and does not link it to the field. `RequiredFields` looked for
derived and optional properties on the builder, and not on the built class.

**Fix.** `RequiredFields` reads both from the built class. `FieldIntrospector` writes such a field under the
name that its creator reads, and `TransientProperties` omits the getter of an ignored field.

**Cost.** Such a field of a creator class is written under both names.

**Test.** `GeneratedClassTest` compiles 400 classes from seeds; 2,500 passed once. It and two cases of
`MappedClassTest` failed without the fix.

**Formats.** A `@JsonFormat` on a builder's property in capitals, such as `URL`, reached neither the builder's field nor the
getter. `FieldIntrospector.findFormat` gives both the format of the builder's method.
`MappedClassTest.formattedBuilderPropertyInCapitalsRoundTrips` failed without that, and the generator now includes the case.
