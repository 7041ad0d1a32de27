# A catch can see an event that 0.1.0 decoded, and Kotlin nulls are not checked

Found by a developer, a model. Promise: VALUE-1, VALUE-7.

Status: fixed for Kotlin. For 0.1.0, [the run parks](../ambiguous-replays.md)

**How it showed.** In a generation that 0.1.0 began, a deploy that changed an event's type made the handler's
`catch` run in a replay. The default codec put a JSON null into a Kotlin property that is not nullable.

**Cause.** 0.1.0 records neither decoding errors nor types, so a replay cannot tell a changed type from an
error that the handler saw. Kotlin's nullability is not visible to Java reflection.

**Fix.** Partial. With the [codec version](upgrade-01-set-order.md), the first case remains only for
events that 0.1.0 itself read, and whose new type its rules cannot decode. Parking there would park every run
that caught an error under 0.1.0.

No fix exists for that case. Take two programs on 0.1.0 that decode `{"cents":"many"}` in `try`, and then execute the step "act" on
both paths. In A the field is a `long`, so the `catch` ran. In B it is a `String`, and the upgrade changes it to `long`. After the
upgrade both have the same history and the same code, which are all that a replay sees. UPGRADE-1 and VALUE-6 require that A enters
its `catch`, and VALUE-7 that B parks.

For Kotlin, `KotlinNullability` reads the types of properties from the annotation `kotlin.Metadata`. A null in a property or
element that is not nullable is an error that names the field. Values of the second release replay as before. Type
parameters, `lateinit` properties and properties of a value class are not checked.

Default arguments are still not applied, and a missing field is an error that names it. Under `@JsonInclude` a missing field
must stay null or 0, because the writer has omitted exactly that value.

**Test.** `CodecVersionTest.catchDoesNotSeeAnEventThatThisReleaseDecodedInAGenerationOfTheFirst` failed
without the fix. `catchDoesNotSeeAnEventThatTheFirstReleaseDecodedAsAnotherType` is expected to fail.
`CustomCodecTest.defaultCodecRefusesNullForAKotlinPropertyThatIsNotNullable` and `KotlinNullabilityTest` failed without the
fix.
