# Kotlin, Jackson 3 and generated models

## Problem

Tests with ordinary application classes, by models acting as testers, found seven bugs that need no fault. A step in a Spring Boot jar had the system
class loader. Jackson 3's `@JsonNaming` was ignored, so a field was null. A Kotlin `object` decoded as another instance, and the handler took the wrong branch.
A renamed parameter, a lazy property, a value class and an undefined `JsonNullable` parked their runs. All tests had run on a class path, with Jackson 2.

## Jackson 3

| Option | Result |
|---|---|
| Refuse its annotations | Safe, but it refuses the ordinary classes of Spring Boot 4 |
| Move the codec to Jackson 3 | Not built. Jackson 2's annotations would be ignored instead, and the decoders of three releases need Jackson 2 |
| Hand an annotated class to a Jackson 3 mapper | Not built. All checks for numbers, times and missing fields would exist twice, or not apply |
| Translate the annotations, and run only custom code in Jackson 3 | Chosen |

A custom serializer or deserializer gets a real parser and context, over the JSON text of its one value. Nested custom deserializers are read by Jackson 3 itself, so the text is
copied once. An annotation or element that is not on the list of supported ones is refused by name, which also covers those of later releases. The SDK
compiles against 3.0.2; tests ran with 3.0.2, 3.1.9 and 3.3.1.

Under `@JsonNaming` the Java name stays accepted. Clients of 0.3.0 write it, and it would otherwise be dropped as an unknown field: the same bug in the other direction.

## Kotlin

| Option | Result |
|---|---|
| Register jackson-module-kotlin if it is present | Not built. It needs kotlin-reflect, Spring Boot 4 has only its Jackson 3 variant, and it decoded an `object` as another instance too. Values would also depend on the class path |
| Extend the parser of `kotlin.Metadata` | Not built. It read protobuf fields by number, and constructors need many more |
| A private copy of kotlin-metadata-jvm, with the application's standard library | Chosen. It runs with kotlin-stdlib 1.9.25 and 2.4.21 |

The published jar grew from 7.1 to 8.1 MB, although ASM is gone. An application without Kotlin loads none of it.

What the first version got wrong:

- The primary constructor was used for every class. That broke a managed reference, a class with a `@JsonValue`, and a class that is read from a string. The last two
  were found by decoding 24 inputs with both 0.3.0 and the new code.
- Jackson applies no converter to the result of another, so a value class inside a value class was written as an object.
- A value class's `@JsonCreator` was skipped, and the number 5000 was taken as the internal representation of a `Duration`.
- A nullable property became optional. A name that only Gson or kotlinx.serialization declares would then have left it null, where 0.3.0 had reported a missing field. Those names are now aliases.

A constructor with a value class has its annotations on a synthetic twin, which Jackson skips, so they are copied.

`FAIL_ON_TRAILING_TOKENS` caused the failure of value classes under the Kotlin module. It also failed every custom deserializer that calls `readTree` or `readValueAs`
on its parser for a nested value. The check now follows the root value only.

A sealed class without `@JsonTypeInfo` is still an error. Adding a type ID by default would change the JSON that other programs read.

## Generated models

`JsonNullable`'s module changes the mapper's types, and so also the replay of stored values. The codec therefore maps the class itself, from version 4, unless the application registers that module.
The output of OpenAPI Generator 7.16.0 for `spring`, `java` with `resttemplate`, and `kotlin-spring` round-tripped four payloads each, with a discriminator, additional properties, and names such as `eTag`.
The build tests hand-written classes of those forms, because the generator is too large a dependency.

## Class loaders

A thread that inherits no thread locals gets the system class loader. Each job now starts with the loader of the thread that started the worker. That alone fails for a worker
that is started from the common pool, so the handlers' loader replaces one that cannot load them.

`SpringBootJarIT` takes about 20 s on three cores. The scan for the default build ID needed no change: it finds a class in `BOOT-INF/classes` and in a nested jar.
