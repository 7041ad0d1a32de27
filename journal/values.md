# Values

## Problem

With Jackson's defaults a handler read 9.99 as 9, a missing amount as 0 and an empty event as null,
and step results lost private fields and time zones. A deploy could turn a caught decoding error
into a value. Spring Boot's library versions kept a worker from starting.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How a decoding outcome is recorded | A marker for an error, nothing for a success | Decoding at the wait: every replay pays for payloads that only steps use, and `payloadAs` is not covered |
| An error that ends the handler | Not recorded, so a fix can decode the event | Recorded: no deploy could resume the run |
| A step result that would change | Decode it, compare, and park without recording | Comparing the JSON of both values, which misses a field that is never written |
| A class without a usable constructor | Allocate it with Objenesis, and set the fields | Matching parameters by position, which can swap two values |
| An untyped fraction | `Double` if exact, otherwise `BigDecimal` | Always `BigDecimal`, which breaks casts in handlers of live runs |
| The order of a decoded `Set` | The stored order, under a [recorded codec version](bugs/upgrade-01-set-order.md) | The stored order in all histories, which changes their replay |
| Finding nondeterminism in tests | Compare the calls and captured variables of an execution and its replay | Comparing commits, which misses a random value that only a step uses |
| Netty and protobuf | Relocated in the published jars only | Replacing the build's own artifact, on whose protobuf types other modules depend |

Jackson is not relocated, because applications annotate their types with it.

## Results

- 33 of the 50 cases of `PayloadCodecTest` failed with the lenient mapper.
- `ValueRoundTripTest` failed for 49 of its first 60 seeds: Jackson omits type IDs in a list whose
  type is not declared, as for an input or a result. Passing type tokens to the writer was not
  enough. With `TypeIds`, 500 seeds pass.
- Encoding and decoding one `Milestone` took 1.1 to 1.4 µs before, and takes 1.7 to 2.3 µs with
  strict decoding and the round-trip check. These are three alternating processes each, with the best
  of six rounds of 200,000 values, on a shared machine. The effect on throughput was not measured.
- With every replay compared, `TestEnvironmentTest` took 15 s; it has runs of 5,000 commits. The
  comparison therefore ends at 1,000 entries.

## Limits

- Events that 0.1.0 read follow the rule for unrecorded errors. If
  a deploy makes one of those events fail both strict and lenient decoding, the handler's `catch` runs,
  and the run parks only if the replay then departs from its history.
- The default codec cannot see Kotlin's nullability or default arguments.
