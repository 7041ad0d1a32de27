# Check of the values of 0.4.0

The tester is a model that did not write the codec. It used the distribution archive as a new user
would, and then fixed its own finds, so the fixes have had no independent review.

## What ran

| Check | Result |
|---|---|
| The archive | No simulator, no fault runner, no link to a missing file. `mailrun simulate` says why it is absent |
| The getting-started guide's blocks, on other ports, without the browser | Each did what the guide says |
| 177 samples in a Spring Boot 4.2 jar, in the test kit: Kotlin, Lombok, Jackson 2 and 3, and models of three OpenAPI generators. Some are JSON that must be refused | After the fixes, 142 round-trip and decode their JSON. The others are refused by field, or are listed below |
| Those 142 on a one-node cluster as input, raw HTTP event, step result and result, with `ServiceLoader` and JAXB in a step, and a new worker process | All completed with the sent values |
| Three mix-ins, through the codec only | Applied |
| 127 runs that the SDK of 0.3.0 began on a new node, each with an unread event, continued by the new SDK | No replayed value differed. 110 completed right. In 13 the unread event was an error, in 2 it was wrong, and 2 parked |

Nodes of 0.3.0 and faults were not part of this check.

## Fixed

Each has a test in `ClassShapeTest`.

| Symptom | Cause and fix |
|---|---|
| `class Price(cents: Long) { val cents = cents * 100 }` got 50000 for 500, and parked as a step result. It worked in 0.3.0 | Kotlin's metadata does not say whether a parameter is a property. Outside data classes, a field that differs from its argument now gets the argument. Refusing the class would have parked open runs |
| A `JsonNullable` from a client of 0.3.0 was an error, or an object without its values | Its form `{"value": 5, "present": true}` is read wherever the content cannot have that form |
| `{"EUR": 1, "eur": 2}` lost an entry for a key of an application's class | Only the JDK's key types were checked |
| Null in a nullable value class of a primitive parked the run | The JSON type was the primitive |
| A generic value class at the root held a map | Its type arguments were ignored |
| A Kotlin class with `isRefunded` and `refunded` parked the run | Jackson linked both to one JavaBean name |
| With both `order_id` and `orderId`, the later key won under Jackson 3's `@JsonNaming` | The Java name is an alias. A parser wrapper now refuses the second key, only in classes for which the codec adds an alias. `@JsonAlias` was exempt, because 0.3.0 accepted both names, until [the check compared values](values-across-the-switch.md#two-names-for-one-field) |
| A property of a generic value class held a map or an `Integer` | The JVM's signature lacks the type argument, so it is read from Kotlin's metadata. A type parameter or an array there is refused. Refusing every such class would have broken `Validated<String>` |
| A `JsonNullable` of a map from a client of 0.3.0 had the keys `value` and `present` | The two forms cannot be told apart, so an object that can be either is an error. A map with exactly that form cannot be sent |
| Lombok's lazy getter of a `long` parked the run | Its `AtomicReference<Object>` got an `Integer`, and now has the getter's type. Ignoring the field as a cache would drop the state of a handwritten class of that shape |
| A Kotlin `List` by delegation parked the run | It is written as an array, which now becomes the constructor's argument. The first version admitted null elements |

## Not fixed

All but the last have a test that is expected to fail.

| Symptom | Why it remains |
|---|---|
| An unread event from a client of 0.3.0 passes through a Jackson 3 deserializer or converter that its sender ignored: 1200 became 120000 | An event does not record its sender's rules. The same causes the 13 errors, mostly for value classes in collections and `Duration`. The run's first release is no substitute, because clients of both releases send to old and new runs. [Fixed later](unknown-senders.md) |
| A list element of a value class that wraps null parks the run | The element's deserializer does not know whether its type is nullable |
| A Kotlin `Regex` as a step result parks an open run of 0.3.0 | Its cache `_options` counts as a change. A new run accepts it |
