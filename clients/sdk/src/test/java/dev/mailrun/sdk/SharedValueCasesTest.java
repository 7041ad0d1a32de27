package dev.mailrun.sdk;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The cases of clients/value-cases.json, which the Python package runs too. */
@SuppressWarnings("UnusedVariable") // The codec uses the fields by reflection.
final class SharedValueCasesTest {
  enum Color {
    RED
  }

  record Payment(long cents, @Nullable String note) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Paid.class, name = "paid"),
    @JsonSubTypes.Type(value = Voided.class, name = "voided")
  })
  sealed interface Outcome {}

  record Paid(String id, long cents) implements Outcome {}

  record Voided(String id) implements Outcome {}

  record Parcel(int grams) {
    Parcel {
      grams += 200;
    }
  }

  record Country(String code) {
    Country {
      code = code.toUpperCase(Locale.ROOT);
    }
  }

  static class Entity {
    private final String id;
    private final @Nullable Parcel parcel;

    Entity(String id, @Nullable Parcel parcel) {
      this.id = id;
      this.parcel = parcel;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Entity entity && id.equals(entity.id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  static final class Customer extends Entity {
    private final int rank;

    Customer(String id, int rank) {
      super(id, null);
      this.rank = rank;
    }
  }

  record Order(Entity owner) {}

  record Row(Object content) {}

  private static final Map<String, TypeToken<?>> TYPES =
      Map.ofEntries(
          entry("boolean", TypeToken.of(Boolean.class)),
          entry("double", TypeToken.of(Double.class)),
          entry("decimal", TypeToken.of(BigDecimal.class)),
          entry("date", TypeToken.of(LocalDate.class)),
          entry("time", TypeToken.of(OffsetDateTime.class)),
          entry("untyped", TypeToken.of(Object.class)),
          entry("map by integer", new TypeToken<Map<Integer, Integer>>() {}),
          entry("list of Payment", new TypeToken<List<Payment>>() {}),
          entry("Color", TypeToken.of(Color.class)),
          entry("Payment", TypeToken.of(Payment.class)),
          entry("Outcome", TypeToken.of(Outcome.class)));

  private static final Map<String, Object> VALUES =
      Map.ofEntries(
          entry("constructor changes a field", new Parcel(1000)),
          entry("constructor changes an element", List.of(Map.of("a", new Parcel(1000)))),
          entry("subclass in a field", new Order(new Customer("c", 1))),
          entry("equality omits a changed field", new Entity("e", new Parcel(1000))),
          entry("decimal in an untyped field", new Row(new BigDecimal("57.50"))),
          entry("constant in an untyped field", new Row(Color.RED)),
          entry("time in an untyped field", new Row(Instant.EPOCH)),
          entry("integer key in an untyped field", new Row(Map.of(1, "a"))),
          entry("two keys with one name", Map.of(1, "a", "1", "b")),
          entry("constructor normalizes a field", new Country("de")),
          entry(
              "JSON types in an untyped field", new Row(Map.of("a", List.of(1, 1.5, true, "b")))));

  static Stream<Arguments> listDecodingCases() throws IOException {
    return readCases("decoding");
  }

  static Stream<Arguments> listEncodingCases() throws IOException {
    return readCases("encoding");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listDecodingCases")
  void decodesAsSpecified(String name, JsonNode rule) {
    TypeToken<?> type = requireNonNull(TYPES.get(rule.required("type").asText()));
    Payload payload =
        Payload.newBuilder()
            .setData(ByteString.copyFromUtf8(rule.required("json").asText()))
            .build();
    Supplier<Object> decoding =
        () ->
            rule.path("recorded").asBoolean()
                ? Payloads.decodeRecorded(JacksonCodec.DEFAULT, payload, type)
                : Payloads.decode(JacksonCodec.DEFAULT, payload, type);
    if (rule.has("error")) {
      assertThatThrownBy(decoding::get, name)
          .isInstanceOf(PayloadDecodeException.class)
          .hasMessageContaining(rule.get("error").asText());
    } else {
      Payload encoded = Payloads.encode(JacksonCodec.DEFAULT, decoding.get(), type.getType());
      assertThat(encoded.getData().toStringUtf8())
          .as(name)
          .isEqualTo(rule.required("value").asText());
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listEncodingCases")
  void refusesOnlyAValueThatWouldChange(String name, JsonNode rule) {
    Object value = requireNonNull(VALUES.get(name));
    boolean isRefused = rule.required("refused").asBoolean();
    assertThat(isRefusedWhenRecorded(value)).as(name).isEqualTo(isRefused);
    if (!rule.path("recordedOnly").asBoolean()) {
      String difference = Payloads.findTransferDifference(JacksonCodec.DEFAULT, value);
      assertThat(difference != null).as(name).isEqualTo(isRefused);
    }
  }

  private static boolean isRefusedWhenRecorded(Object value) {
    TypeToken<?> type =
        switch (value) {
          case List<?> list -> new TypeToken<List<Map<String, Parcel>>>() {};
          case Map<?, ?> map -> TypeToken.of(Object.class);
          default -> TypeToken.of(value.getClass());
        };
    Payload payload = Payloads.encode(JacksonCodec.DEFAULT, value, type.getType());
    try {
      Object copy = Payloads.decodeRecorded(JacksonCodec.DEFAULT, payload, type);
      return ValueComparison.findDifference(JacksonCodec.DEFAULT, value, copy) != null;
    } catch (PayloadDecodeException e) {
      return true;
    }
  }

  private static Stream<Arguments> readCases(String section) throws IOException {
    return new ObjectMapper()
        .readTree(Path.of("../value-cases.json").toFile())
        .required(section)
        .propertyStream()
        .map(rule -> arguments(rule.getKey(), rule.getValue()));
  }
}
