package dev.mailrun.values;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Classes with the annotations and custom deserializers of Jackson 2, also written with Lombok. */
public final class Jackson2Samples {
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Charge(String chargeId, @Nullable String failureCode) {}

  @JsonDeserialize(using = MoneyDeserializer.class)
  record Money(BigDecimal amount, String currency) {}

  /** Reads a nested tree through its parser, as most custom deserializers do. */
  static final class MoneyDeserializer extends JsonDeserializer<Money> {
    @Override
    public Money deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      JsonNode tree = parser.getCodec().readTree(parser);
      return new Money(tree.get("amount").decimalValue(), tree.get("currency").textValue());
    }
  }

  static final class UpperCaseDeserializer extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return parser.readValueAs(String.class).toUpperCase(Locale.ROOT);
    }
  }

  record Invoice(
      Money net,
      List<Money> taxes,
      @JsonDeserialize(using = UpperCaseDeserializer.class) String country) {}

  @lombok.Value
  @lombok.Builder
  @lombok.extern.jackson.Jacksonized
  static class Booking {
    String carrier;
    @lombok.Singular List<String> ports;
    Money price;
  }

  @lombok.Data
  @lombok.AllArgsConstructor
  static class Contact {
    private String eMail;
    private boolean isPrimary;
  }

  /** Has no {@code equals}, so code compares it with its constants by identity. */
  static final class Incoterm {
    static final Incoterm FOB = new Incoterm("FOB");
    static final Incoterm CIF = new Incoterm("CIF");

    private final String code;

    private Incoterm(String code) {
      this.code = code;
    }

    public String getCode() {
      return code;
    }
  }

  private Jackson2Samples() {}

  public static List<ValueSample<?>> listSamples() {
    var price = new Money(new BigDecimal("9.50"), "EUR");
    String priceJson = "{\"amount\":9.50,\"currency\":\"EUR\"}";
    return List.of(
        ValueSample.of(
            Charge.class,
            new Charge("c-1", "declined"),
            "{\"charge_id\":\"c-1\",\"failure_code\":\"declined\"}"),
        ValueSample.of(Money.class, price, priceJson),
        ValueSample.of(
            Invoice.class,
            new Invoice(price, List.of(price), "DE"),
            "{\"net\":%s,\"taxes\":[%<s],\"country\":\"de\"}".formatted(priceJson)),
        ValueSample.of(
            Booking.class,
            Booking.builder().carrier("zefra").port("Oslo").price(price).build(),
            "{\"carrier\":\"zefra\",\"ports\":[\"Oslo\"],\"price\":" + priceJson + "}"),
        ValueSample.of(
            Contact.class,
            new Contact("a@example.org", true),
            "{\"eMail\":\"a@example.org\",\"primary\":true}"),
        ValueSample.of(Incoterm.class, Incoterm.CIF, "{\"code\":\"CIF\"}"));
  }
}
