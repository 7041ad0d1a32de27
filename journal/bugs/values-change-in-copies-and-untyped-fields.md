# A decimal in an untyped field, and a copied time, changed without an error

**Found by:** a model, by reading. Promise: VALUE-1.

| | Java | Python |
|---|---|---|
| How it showed | `new BigDecimal("57.50")` in an `Object` field of an event arrived as the `Double` 57.5 | `copy.deepcopy`, `dataclasses.asdict` and `pickle` dropped the nanoseconds of a decoded time |
| Cause | The check of a value for another run accepted any class in an untyped field | `datetime.__reduce_ex__` omits the slots of a subclass |
| Fix | It refuses a `BigDecimal` that changes its class there. A field whose type is [a variable](values-generic-class-changes-decimal.md) is exempt, since its reader declares the type | `NanosecondDatetime` adds its digits |
| Test | `SharedValueCasesTest`, "decimal in an untyped field" | `test_copy_of_a_time_keeps_its_nanoseconds` |

**Cost:** A Java program that sends such a decimal must declare the field's type. A time that is computed from a decoded one, as by `astimezone`, still has microseconds.
