# Fractional epoch milliseconds were read as seconds

Found by an independent tester, a model, at ea95f00. Promise: VALUE-1.

Status: fixed

**How it showed.** `1767225600000.0` became a time in the year 57971.

**Cause.** Any `@JsonFormat` removed the check for numbers, and Jackson applies a unit only to integers.

**Fix.** `TextualTimes` admits a number only if the format has a numeric shape or a unit, and only integers
for a unit other than seconds. This covers `Instant`, `OffsetDateTime`, `ZonedDateTime` and `Duration`.

**Cost.** A format with only a pattern or time zone no longer admits a number.

**Test.** `MappedClassTest.fractionOfMillisecondsIsNotReadAsSeconds` and `integerIsATimeOnlyWithADeclaredUnit`
failed without the fix. The tester's script exits with 0.
