# A Kotlin handler got null in a list of a non-null type

Found by an independent tester, a model, at 9164e0ac. Release 0.4.0 had it too.

**How it showed.** An event with `Notes(listOf(Note("a"), Note(null)))`, where both are value classes, arrived as `[Note(a), null]`. As a step's result, it parked the run.

**Cause.** Elements were checked, and nulls boxed, only for the properties of ordinary classes. A collection that a value class wraps had neither, so `List<String>` admitted null there too.

**Fix.** `KotlinValueClass` does both before it calls the constructor. That covers a property, an element and a whole payload, since all use this converter.

**Test.** `ClassShapeTest.listInAValueClassHasTheDeclaredElements` and `listInAValueClassRefusesNull`.

**Cost.** One pass over such a collection. The codec version stays, although `CodecVersion` asks for a new one when a payload decodes to another value: only a value that violated
its Kotlin type changes. A run that has read one gets the instance that wraps null on replay, or an error if the element type cannot wrap null. Declaring the element nullable restores the former value.

**Still open.** The tester saw an instance that wraps null park its run inside `ArrayDeque`, `Pair` or a generic class. That gives no wrong value, and was not attempted.
