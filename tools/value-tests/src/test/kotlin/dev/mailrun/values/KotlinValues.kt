package dev.mailrun.values

import com.fasterxml.jackson.annotation.JsonBackReference
import com.fasterxml.jackson.annotation.JsonIdentityInfo
import com.fasterxml.jackson.annotation.JsonInclude
import com.fasterxml.jackson.annotation.JsonManagedReference
import com.fasterxml.jackson.annotation.ObjectIdGenerators
import java.math.BigDecimal

data class Consignee(
    val name: String,
    val isSanctioned: Boolean,
    var isVerified: Boolean,
    val isInsured: Boolean?,
    val creditLimit: BigDecimal?,
    val aliases: List<String>,
)

data class Surcharge(val reason: String, val cents: Long = 500, val isWaived: Boolean = false)

@JvmInline value class Remark(val text: String?)

@JsonInclude(JsonInclude.Include.NON_NULL) open class Consignment(private val carrier: String)

class Waybill<T>(
    val content: T,
    val marks: List<String?>,
    val portsByLeg: Map<String, List<String>>,
    val attributes: Map<String, *>,
    val remark: Remark,
    @Transient val cache: String,
) : Consignment("") {
  lateinit var signature: String
  val region = System.getProperty("region")
}

class Pallet(@JsonManagedReference val cartons: List<Carton>)

class Carton(val label: String, @JsonBackReference val pallet: Pallet)

@JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator::class, property = "id")
@JsonInclude(JsonInclude.Include.NON_NULL)
class Terminal(val id: Int, val partner: Terminal)
