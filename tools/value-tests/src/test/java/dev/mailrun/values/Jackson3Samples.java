package dev.mailrun.values;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.EnumNaming;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonPOJOBuilder;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.databind.util.StdConverter;

/** Classes with the annotations, serializers and deserializers of Jackson 3. */
public final class Jackson3Samples {
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Charge(String chargeId, @Nullable String failureCode, CardBrand cardBrand) {}

  @EnumNaming(EnumNamingStrategies.LowerCamelCaseStrategy.class)
  enum CardBrand {
    DINERS_CLUB
  }

  @JsonSerialize(using = MoneySerializer.class)
  @JsonDeserialize(using = MoneyDeserializer.class)
  record Money(BigDecimal amount, String currency) {}

  static final class MoneySerializer extends ValueSerializer<Money> {
    @Override
    public void serialize(Money money, JsonGenerator json, SerializationContext context) {
      json.writeStartObject();
      context.defaultSerializeProperty(money.currency(), money.amount(), json);
      json.writeEndObject();
    }
  }

  static final class MoneyDeserializer extends ValueDeserializer<Money> {
    @Override
    public Money deserialize(JsonParser parser, DeserializationContext context) {
      JsonNode tree = parser.readValueAsTree();
      if (tree.size() != 1) {
        return context.reportInputMismatch(Money.class, "an amount has one currency");
      }
      Map.Entry<String, JsonNode> entry = tree.properties().iterator().next();
      return new Money(entry.getValue().decimalValue(), entry.getKey());
    }
  }

  @Retention(RetentionPolicy.RUNTIME)
  @interface Prefix {
    String value();
  }

  /** Is contextual: it removes the prefix that the property's annotation names. */
  static final class PrefixDeserializer extends ValueDeserializer<String> {
    private String prefix = "";

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, BeanProperty property) {
      var contextual = new PrefixDeserializer();
      contextual.prefix = property.getAnnotation(Prefix.class).value();
      return contextual;
    }

    @Override
    public String deserialize(JsonParser parser, DeserializationContext context) {
      return context.readValue(parser, String.class).replace(prefix, "");
    }
  }

  record Port(String code) {}

  static final class PortKeySerializer extends ValueSerializer<Port> {
    @Override
    public void serialize(Port port, JsonGenerator json, SerializationContext context) {
      json.writeName(port.code());
    }
  }

  static final class PortKeyDeserializer extends KeyDeserializer {
    @Override
    public Object deserializeKey(String key, DeserializationContext context) {
      return new Port(key);
    }
  }

  static final class PortToCode extends StdConverter<Port, String> {
    @Override
    public String convert(Port port) {
      return port.code();
    }
  }

  static final class CodeToPort extends StdConverter<String, Port> {
    @Override
    public Port convert(String code) {
      return new Port(code);
    }
  }

  record Tariff(
      @Prefix("tariff:") @JsonDeserialize(using = PrefixDeserializer.class) String name,
      @Prefix("tag:") @JsonDeserialize(contentUsing = PrefixDeserializer.class) List<String> tags,
      @JsonSerialize(using = ToStringSerializer.class) long id,
      @JsonSerialize(keyUsing = PortKeySerializer.class)
          @JsonDeserialize(keyUsing = PortKeyDeserializer.class)
          Map<Port, Money> prices,
      @JsonSerialize(converter = PortToCode.class) @JsonDeserialize(converter = CodeToPort.class)
          Port origin,
      @JsonSerialize(contentConverter = PortToCode.class)
          @JsonDeserialize(contentConverter = CodeToPort.class)
          List<Port> calls,
      @JsonDeserialize(as = TreeSet.class) Set<String> zones,
      JsonNode details) {}

  @JsonDeserialize(as = DefaultCarrier.class)
  interface Carrier {}

  record DefaultCarrier(String name) implements Carrier {}

  @lombok.Value
  @lombok.Builder
  @JsonDeserialize(builder = Quote.QuoteBuilder.class)
  static class Quote {
    Carrier carrier;
    @lombok.Singular List<String> ports;

    @JsonPOJOBuilder(withPrefix = "")
    static class QuoteBuilder {}
  }

  @lombok.Data
  @JsonNaming(PropertyNamingStrategies.KebabCaseStrategy.class)
  static class Contact {
    private @Nullable String firstName;
  }

  /** Jackson 3 finds the subtypes of a sealed type without {@code @JsonSubTypes}. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  sealed interface Payment {}

  @JsonTypeName("card")
  record Card(Money price) implements Payment {}

  @JsonTypeName("voucher")
  @JsonDeserialize(using = VoucherDeserializer.class)
  record Voucher(String code) implements Payment {}

  static final class VoucherDeserializer extends ValueDeserializer<Voucher> {
    @Override
    public Voucher deserialize(JsonParser parser, DeserializationContext context) {
      return new Voucher(context.readTree(parser).get("code").asString().toUpperCase(Locale.ROOT));
    }
  }

  private Jackson3Samples() {}

  public static List<ValueSample<?>> listSamples() {
    var price = new Money(new BigDecimal("12345678901234567890.50"), "EUR");
    String priceJson = "{\"EUR\":12345678901234567890.50}";
    var oslo = new Port("OSL");
    var contact = new Contact();
    contact.setFirstName("Zefra");
    return List.of(
        ValueSample.of(
            Charge.class,
            new Charge("c-1", "declined", CardBrand.DINERS_CLUB),
            "{\"charge_id\":\"c-1\",\"failure_code\":\"declined\",\"card_brand\":\"dinersClub\"}"),
        ValueSample.of(Money.class, price, priceJson),
        ValueSample.of(
            Tariff.class,
            new Tariff(
                "north",
                List.of("cold"),
                17,
                Map.of(oslo, price),
                oslo,
                List.of(oslo),
                new TreeSet<>(Set.of("a", "b")),
                JsonNodeFactory.instance.objectNode().put("days", 3)),
            """
            {"name": "tariff:north", "tags": ["tag:cold"], "id": "17", "prices": {"OSL": %s},
             "origin": "OSL", "calls": ["OSL"], "zones": ["b", "a"], "details": {"days": 3}}
            """
                .formatted(priceJson)),
        ValueSample.of(
            Quote.class,
            Quote.builder().carrier(new DefaultCarrier("zefra")).port("Oslo").build(),
            "{\"carrier\":{\"name\":\"zefra\"},\"ports\":[\"Oslo\"]}"),
        ValueSample.of(Contact.class, contact, "{\"first-name\":\"Zefra\"}"),
        ValueSample.of(
            Payment.class, new Card(price), "{\"price\":" + priceJson + ",\"type\":\"card\"}"),
        ValueSample.of(
            Payment.class, new Voucher("SALE"), "{\"type\":\"voucher\",\"code\":\"sale\"}"));
  }
}
