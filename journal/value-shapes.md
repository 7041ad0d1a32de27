# Value shapes in place of bytecode analysis

## Problem

A getter without a setter writes JSON that nothing reads. If the getter is derived, that is harmless. If it shows a field
that no property assigns, a sent value is lost. 0.3.0 tried to tell the two apart for each value: it followed up to 256 methods of the
getter's bytecode, matched names such as `now` and `random`, and compared the JSON with the getter's result, a second time
after the root object was complete. That took 1,012 lines, and three known issues remained: a formula of an unassigned field lost its
input, a clock behind an interface parked a replay, and a map with omitted entries parked its sender. The question is undecidable.

## Options

| Option | Result |
|---|---|
| Extend the analysis | Not built. Each earlier extension had produced the next counterexample |
| Check nothing | Not built. `{"cents": 4200}` then decodes as 0 without an error |
| Compare every such getter with its JSON | No analysis, but a getter that reads a clock fails some decodings and not others. Kept only for open runs |
| A rule for each class | Chosen |

**The rule.** A getter-only property needs a field of its name, ignoring case, or a class in which every stored field has a property. Otherwise
the first decoding fails, with or without that property in the JSON, so a test finds it. Annotations that omit entries of a map are refused too.

The refusal is made when an object is read, and not when its deserializer is built. A class that is read from a string through its
constructor has unassigned fields too, and loses nothing. Encoding is not refused, since a result that only other programs read loses nothing either.
A field that matches only when case is ignored, such as `eTag`, is now assigned. Admitting it without that would have dropped its value.

A refusal parks the run. As an ordinary decoding error, it would have made a handler with a `catch` skip every event of that type after the upgrade.

**Effect on the tests.** All 400 generated classes passed unchanged. 39 hand-written cases changed, all of which had such a getter or map.
They now check the rules for open runs, and `UnmappedGetterTest` shows that new runs refuse 21 of their classes.

## Open runs

The same release changes how Kotlin and Jackson 3 classes [decode](kotlin-and-jackson-3.md), so both are codec version 4.

| Option | Result |
|---|---|
| A generation keeps its version to the end | The simplest. But a new event of an open run would still lose a field under Jackson 3's `@JsonNaming`, and a run that 0.3.0 parked for a Kotlin class would stay parked |
| Version 4 from the first new entry, with the refusal | It parks every open run that has such a class |
| Version 4 from the first new entry, without the refusal | Chosen |

Such a generation keeps the collection assignment of 0.3.0. A replay checks nothing. A new event or input is compared with the getter's JSON, because
dropping the checks entirely would turn errors of 0.3.0 into lost values. The cost: a new event that carries the result of a clock getter, in a class
with an unassigned field, parks an open run until the getter has `@JsonIgnore`.

A position is not enough for step results. Version 4 also encodes differently, and parallel results are decoded together after the last one, whichever
worker wrote each. So in such a generation each new result and scope record carries its version. New runs store nothing more.

A record of version 4 must keep workers of 0.3.0 away, which a node of 0.3.0 would not do. Workers therefore use version 3 until the
state machine has version 4. A task or a cached handler can [outlast that switch](values-across-the-switch.md).

**Check.** A Kotlin program ran with the SDK of 0.3.0 and then with this one, against one node. Its first event and step result kept their
earlier values (a null field, and another instance of an `object`), the second ones were right, a class with a refused shape kept its elements, and a run
that 0.3.0 had parked for a lazy property completed.

## Cost

Nanoseconds of CPU for one call, on one thread of a busy 32-core Xeon. Each figure is the best of 60 batches of 4,000 calls; the ranges are of four alternating runs.
`Milestone` is the benchmark's step result, and `Scan` is an event with a list of two records.

| Operation | 0.3.0 | Now |
|---|---|---|
| Encode a `Milestone` | 561 to 2,206 | 553 to 615 |
| Decode it | 371 to 395 | 397 to 774 |
| Encode a `Scan` | 440 to 800 | 442 to 570 |
| Decode it | 633 to 643 | 660 to 775 |
| Encode and check a `Milestone` | 1,560 to 1,586 | 465 to 491 |
| Encode and check a `Scan` | 2,890 to 3,125 | 3,008 to 5,328 |
| A first task with a `ShipmentOrder` input and a `Milestone` step | 4,165 to 4,403 | 3,672 to 3,939 |
| A first task with a `Scan` as input and step result | 8,078 to 8,170 | 8,618 to 8,908 |

Decoding is about 30 ns slower. The gain of 1.1 µs for a `Milestone` is from skipping the round trip for a record of strings, booleans, `int` and `long` without annotations.
Its type alone is not enough, because reflection does not show whether a constructor or an accessor changes a component. So the check still calls both, without JSON.

Each open run makes one more commit before its first step under this release. A new run makes one if 0.3.0 would decode its input differently.
The comparison with the rules of 0.1.0 and 0.2.0, and the commit that it caused for an input with a set, are gone.
