# A decimal in an untyped field of a generic class arrived as a `Double`

**Found by:** an independent tester, a model, at 81079d5a. Promise: VALUE-1.

**How it showed:** A child's input was `Envelope<T>(T body, Map<String, Object> attributes)`. The attribute `new BigDecimal("19.90")` arrived as 19.9.

**Cause:** [The first fix](values-change-in-copies-and-untyped-fields.md) exempted every field with a generic type, if the sent class had a type parameter.

**Fix:** `ElementTypes` resolves each field's type with Jackson, with a marker for the reader's type arguments. Only a decimal whose type resolves to the marker is exempt. Asking whether the field mentions a variable
would have missed `Map<K, Object>`, `Pair<T, Object>` and `extends Base<Object>`.

**Test:** `GenericDecimalTest`.

**Cost:** One resolution of a type for each generic field of a sent generic class.
