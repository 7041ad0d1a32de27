# A Kotlin value class around null in a list parked a run

It was a known issue of 0.4.0.

**How it showed.** `List<OptionalText>` with an element that wraps null was written as `[null]`, and refused as a list that contains null.

**Cause.** Jackson applies no converter to null, so the element was never boxed.

**Fix.** Where a property's declared element type is such a class and not nullable, the null becomes an instance, also in sets, arrays, maps and nested
containers. A null value for the class's deserializer was rejected, since it would also replace the null of `List<OptionalText?>`.
That type cannot hold both kinds of null, and a list that is itself the payload has no declaration. A run that records such a value still parks.

**Test.** `ClassShapeTest.valueClassInAListMayWrapNull` and `declarationDecidesWhetherANullElementIsAValueClass`.

**Cost.** None for a value without such a null.
