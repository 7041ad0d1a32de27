# A set or map lost its order or comparator

Found by an independent tester, a model, at ea95f00. Promise: VALUE-1, VALUE-8.

Status: fixed

**How it showed.** A `LinkedHashSet` came back from a step in hash order, and a case-insensitive `TreeMap`
came back case-sensitive.

**Cause.** Most sets were decoded as `HashSet`, and the round-trip check ignored order and comparators.

**Fix.** Under the current [codec version](upgrade-01-set-order.md), sets and maps keep their stored
order. The check compares the order of sequenced containers, and comparators.

**Cost.** A recorded value with a comparator that decoding does not restore parks its run.

**Test.** `MappedClassTest.setsAndMapsKeepTheirOrder` and `recordedValueThatWouldChangeParksTheRun` failed
without the fix. The tester's script exits with 0.
