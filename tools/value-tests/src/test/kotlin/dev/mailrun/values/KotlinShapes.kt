package dev.mailrun.values

class ScaledPrice(price: Long) {
  val price = price * 100
}

class ScaledBalance(balance: Long) {
  var balance = balance * 100
}

open class Entity(val id: String)

class Invoice(id: String) : Entity("invoice-$id")

class LazyScaledPrice(price: Long) {
  val price = price * 100
  val doubled: Long by lazy { price * 2 }
}

class Lengths(items: List<String>, note: String?) {
  val items: List<Int> = items.map { it.length }
  val note: String = note ?: "none"
}

data class Subscriber(var email: String) {
  init {
    email = email.lowercase()
  }
}

data class Discounts(val total: Cents?, val items: List<Cents?>)

class Balance {
  var cents = Cents(0)
}

data class CentsByTier(val names: Map<Cents, String>)

data class Refund(val isRefunded: Boolean, val refunded: Long)

@JvmInline value class Validated<T>(val value: T)

data class Parcel(val weight: Validated<Weight>)

@JvmInline value class ValidatedCents(val cents: Validated<Long>)

@JvmInline value class Batch<T>(val items: List<T>)

@JvmInline value class TypedId<T>(val id: Long)

data class GenericValues(
  val cents: Validated<Long>,
  val result: Result<Weight>,
  val nested: ValidatedCents,
  val batch: Batch<Long>,
  val totals: Validated<Map<Int, List<Long>>>,
  val names: Map<Validated<Long>, String>,
) {
  var fee = Validated(0L)

  fun sumNumbers(): Long =
    cents.value +
      nested.cents.value +
      batch.items.sum() +
      totals.value.getValue(1).sum() +
      names.keys.single().value +
      fee.value
}

data class ValidatedHolder<T>(val content: Validated<T>)

data class TypedIdHolder<T>(val id: TypedId<T>)

data class Names(val items: List<String>) : List<String> by items

@JvmInline value class OptionalText(val text: String?)

data class Remarks(val items: List<OptionalText>)

@JvmInline value class RequiredText(val text: String)

data class RemarkGroups(
  val unique: Set<OptionalText> = setOf(OptionalText(null), OptionalText("a")),
  val byAuthor: Map<String, List<OptionalText>> = mapOf("a" to listOf(OptionalText(null))),
  val optional: List<OptionalText?> = listOf(null),
  val required: List<RequiredText> = listOf(),
) {
  var drafts: List<OptionalText> = listOf(OptionalText(null))
}

@JvmInline value class OptionalTexts(val items: List<OptionalText>)

@JvmInline value class RequiredTexts(val items: List<String>)

@JvmInline value class NullableTexts(val items: List<String?>)

@JvmInline value class NestedTexts(val texts: OptionalTexts)

data class WrappedLists(
  val optional: OptionalTexts = OptionalTexts(listOf(OptionalText("a"), OptionalText(null))),
  val nested: NestedTexts = NestedTexts(OptionalTexts(listOf(OptionalText(null)))),
  val boxed: List<OptionalTexts> = listOf(OptionalTexts(listOf(OptionalText(null)))),
  val nullable: NullableTexts = NullableTexts(listOf(null)),
  val required: RequiredTexts = RequiredTexts(listOf()),
)

data class RemarkPair(val pair: Pair<OptionalText, Int>)

fun createRemarkPair(text: String?) = RemarkPair(Pair(OptionalText(text), 1))
