package dev.mailrun.values

import com.fasterxml.jackson.annotation.JsonAlias
import com.fasterxml.jackson.annotation.JsonCreator
import com.fasterxml.jackson.annotation.JsonFormat
import com.fasterxml.jackson.annotation.JsonIgnore
import com.fasterxml.jackson.annotation.JsonInclude
import com.fasterxml.jackson.annotation.JsonProperty
import com.fasterxml.jackson.annotation.JsonTypeInfo
import com.fasterxml.jackson.annotation.JsonTypeName
import com.fasterxml.jackson.annotation.JsonValue
import com.fasterxml.jackson.core.JsonParser
import com.fasterxml.jackson.databind.DeserializationContext
import com.fasterxml.jackson.databind.JsonDeserializer
import com.fasterxml.jackson.databind.annotation.JsonDeserialize
import com.google.gson.annotations.SerializedName
import java.time.LocalDate
import kotlin.time.Duration
import kotlin.time.Duration.Companion.seconds
import kotlinx.serialization.SerialName

@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type") sealed class Decision(val code: Int)

@JsonTypeName("approved") object Approved : Decision(200)

@JsonTypeName("pending") data object Pending : Decision(202)

@JsonTypeName("rejected") data class Rejected(val reason: String) : Decision(402)

object Counter {
  var count = 0
}

data class Renamed(
    @param:JsonProperty("order_id") val orderId: String,
    @param:JsonAlias("amount") val cents: Long,
    @param:JsonFormat(pattern = "dd.MM.yyyy") val dueDate: LocalDate,
    val URL: String?,
)

data class Priced(val netCents: Long) {
  val grossCents: Long by lazy { netCents * 119 / 100 }
}

class UninitializedLazy(net: Long) {
  val cents = net
  val doubled: Long by lazy { cents * 2 }
}

data class Defaults(
    val id: String,
    val quantity: Int = 1,
    val tags: List<String> = listOf(id),
    val note: String?,
    @Transient val cache: String = "empty",
    @get:JsonIgnore val token: String = "none",
)

@JsonInclude(JsonInclude.Include.NON_NULL) data class Sparse(val id: String, val note: String? = "default")

@JvmInline
value class OrderId(val text: String) {
  init {
    require(text.startsWith("order-")) { "no order ID" }
  }
}

@JvmInline value class Cents(val value: Long)

@JvmInline value class Fee(val cents: Cents)

data class Typed(
    @param:JsonProperty("order_id") val id: OrderId,
    val price: Cents,
    val discount: Cents?,
    val related: List<OrderId>,
    val feesById: Map<OrderId, Fee>,
    val grams: UInt,
    val parent: OrderId? = null,
)

class TrimmingDeserializer : JsonDeserializer<String>() {
  override fun deserialize(parser: JsonParser, context: DeserializationContext) =
      parser.readValueAs(String::class.java).trim()
}

data class Trimmed(@param:JsonDeserialize(using = TrimmingDeserializer::class) val name: String)

data class Email(@get:JsonValue val address: String)

data class Weight(val grams: Long)

@JvmInline
value class Country private constructor(val code: String) {
  companion object {
    @JvmStatic @JsonCreator fun parseCode(code: String) = Country(code.uppercase())
  }
}

data class Delivery(val email: Email, val weight: Weight, val country: Country, val delay: Duration)

data class Foreign(
    @SerialName("failure_code") val failureCode: String?,
    @SerializedName("card_brand") val cardBrand: String?,
)

/** Ordinary Kotlin classes. */
object KotlinSamples {
  @JvmStatic
  fun listSamples(): List<ValueSample<*>> =
      listOf(
          ValueSample.of(Decision::class.java, Approved, """{"type":"approved"}"""),
          ValueSample.of(Decision::class.java, Pending, """{"type":"pending","code":202}"""),
          ValueSample.of(
              Decision::class.java, Rejected("late"), """{"type":"rejected","code":402,"reason":"late"}"""),
          ValueSample.of(
              Renamed::class.java,
              Renamed("o-1", 950, LocalDate.of(2030, 1, 2), "a"),
              """{"order_id":"o-1","amount":950,"dueDate":"02.01.2030","URL":"a"}"""),
          ValueSample.of(Priced::class.java, Priced(1000), """{"netCents":1000}"""),
          ValueSample.of(Defaults::class.java, Defaults("a", note = null), """{"id":"a"}"""),
          ValueSample.of(Trimmed::class.java, Trimmed("a"), """{"name":" a "}"""),
          ValueSample.of(Sparse::class.java, Sparse("a", null), """{"id":"a"}"""),
          ValueSample.of(
              Delivery::class.java,
              Delivery(Email("a@example.org"), Weight(5), Country.parseCode("DE"), 90.seconds),
              """{"email":"a@example.org","weight":5,"country":"de","delay":"PT90S"}"""),
          ValueSample.of(OrderId::class.java, OrderId("order-1"), "\"order-1\""),
          ValueSample.of(
              Typed::class.java,
              Typed(
                  OrderId("order-1"),
                  Cents(950),
                  Cents(50),
                  listOf(OrderId("order-2")),
                  mapOf(OrderId("order-3") to Fee(Cents(5))),
                  4_000_000_000u),
              """{"order_id":"order-1","price":950,"discount":50,"related":["order-2"],
                  "feesById":{"order-3":5},"grams":4000000000}"""))
}
