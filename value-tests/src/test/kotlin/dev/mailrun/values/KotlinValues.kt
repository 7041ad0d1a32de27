package dev.mailrun.values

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
