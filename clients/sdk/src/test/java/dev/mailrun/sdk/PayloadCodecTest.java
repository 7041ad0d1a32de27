package dev.mailrun.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings({"UnusedVariable", "UnusedMethod"}) // The codec uses them by reflection.
class PayloadCodecTest {
  enum Decision {
    APPROVED,
    REJECTED
  }

  record Scan(String port, Instant time) {}

  record Box<T>(T content) {}

  record Payment(long cents) {
    public boolean isFree() {
      return cents == 0;
    }
  }

  record BoxedPayment(@JsonProperty("cents") Long amount) {}

  record Sparse(
      @Nullable String note,
      Optional<String> coupon,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean express) {}

  record Webhook(
      @JsonFormat(without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          Instant createdAt) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Weight.class, name = "weight"))
  sealed interface Measure {}

  record Weight(double kilograms) implements Measure {}

  static final class PaymentBean {
    private long mCents;

    public long getCents() {
      return mCents;
    }

    public void setCents(long cents) {
      mCents = cents;
    }
  }

  static final class PaymentClass {
    private final long cents;

    PaymentClass(long cents) {
      this.cents = cents;
    }
  }

  static final class SparseBean {
    private boolean isActive;
    private @Nullable String note;
    private Optional<String> coupon;

    public boolean isActive() {
      return isActive;
    }
  }

  static final class Envelope {
    public String id;
    @JsonUnwrapped public PaymentBean payment;
  }

  static Stream<Arguments> listInexactFields() {
    return Stream.of(
        arguments(new TypeToken<Box<Long>>() {}, "9.99"),
        arguments(new TypeToken<Box<Long>>() {}, "\" \""),
        arguments(new TypeToken<Box<OptionalLong>>() {}, "9.99"),
        arguments(new TypeToken<Box<long[]>>() {}, "[null]"),
        arguments(new TypeToken<Box<Byte>>() {}, "200"),
        arguments(new TypeToken<Box<Integer>>() {}, "3000000000"),
        arguments(new TypeToken<Box<Boolean>>() {}, "2"),
        arguments(new TypeToken<Box<Character>>() {}, "65"),
        arguments(new TypeToken<Box<Double>>() {}, "12345678901234567.89"),
        arguments(new TypeToken<Box<Double>>() {}, "9007199254740993"),
        arguments(new TypeToken<Box<Double>>() {}, "1e999"),
        arguments(new TypeToken<Box<Double>>() {}, "1e-999"),
        arguments(new TypeToken<Box<OptionalDouble>>() {}, "9007199254740993"),
        arguments(new TypeToken<Box<double[]>>() {}, "[9007199254740993]"),
        arguments(new TypeToken<Box<Float>>() {}, "1234567.89"),
        arguments(new TypeToken<Box<BigDecimal>>() {}, "\"\""),
        arguments(new TypeToken<Box<Decision>>() {}, "0"),
        arguments(new TypeToken<Box<Decision>>() {}, "\"0\""),
        arguments(new TypeToken<Box<Instant>>() {}, "1799409600000"),
        arguments(new TypeToken<Box<Instant>>() {}, "\"1799409600000\""),
        arguments(new TypeToken<Box<Instant>>() {}, "\"\""),
        arguments(new TypeToken<Box<ZonedDateTime>>() {}, "1799409600"),
        arguments(new TypeToken<Box<Date>>() {}, "1799409600"),
        arguments(new TypeToken<Box<Date>>() {}, "\"2030-01-01T12:00:00.123456789Z\""),
        arguments(new TypeToken<Box<Duration>>() {}, "500"),
        arguments(new TypeToken<Box<LocalDate>>() {}, "20270108"),
        arguments(new TypeToken<Box<LocalDate>>() {}, "\"2027-01-08T23:30:00Z\""),
        arguments(new TypeToken<Box<LocalDateTime>>() {}, "\"2027-01-08T23:30:00Z\""),
        arguments(new TypeToken<Box<Long>>() {}, "1, \"content\": 2"));
  }

  @ParameterizedTest
  @MethodSource("listInexactFields")
  void namesAFieldWhoseValueWouldChange(TypeToken<?> type, String json) {
    assertThatThrownBy(() -> wrapJson("{\"content\": " + json + "}").decode(type))
        .isInstanceOf(PayloadDecodeException.class)
        .hasMessageContaining("content");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"cents\":9.99}", "{\"amount\":950}", "{\"cents\":null}", "{\"cents\":\"\"}"})
  void inventsNoAmountForAnyKindOfClass(String json) {
    for (Class<?> type : List.of(Payment.class, PaymentBean.class, PaymentClass.class)) {
      assertThatThrownBy(() -> wrapJson(json).decode(type), "%s", type)
          .isInstanceOf(PayloadDecodeException.class)
          .hasMessageContaining("cents");
    }
  }

  @Test
  void permitsAMissingFieldOnlyIfItIsDeclaredOptional() {
    assertThat(wrapJson("{}").decode(Sparse.class))
        .isEqualTo(new Sparse(null, Optional.empty(), false));
    SparseBean bean = wrapJson("{\"active\":true}").decode(SparseBean.class);
    assertThat(bean.isActive()).isTrue();
    assertThat(bean.coupon).isEmpty();
    assertThatThrownBy(() -> wrapJson("{}").decode(BoxedPayment.class))
        .hasMessageContaining("cents");
  }

  @Test
  void keepsThePropertyNamesOfJavaBeans() {
    EncodedValue json = wrapJson("{\"id\":\"a\",\"cents\":5}");
    assertThat(EncodedValue.of(json.decode(Envelope.class))).isEqualTo(json);
  }

  @Test
  void readsANumericTimeWhoseUnitIsDeclared() {
    assertThat(wrapJson("{\"createdAt\":1799409600000}").decode(Webhook.class).createdAt())
        .isEqualTo("2027-01-08T12:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1", "0.10000000000000001", "0.100000000000000000000", "1e-1"})
  void readsEveryNotationOfADouble(String number) {
    assertThat(wrapJson(number).decode(Double.class)).isEqualTo(0.1);
    assertThat(wrapJson("{\"kilograms\":" + number + ",\"kind\":\"weight\"}").decode(Measure.class))
        .isEqualTo(new Weight(0.1));
  }

  @Test
  void keepsTheDigitsOfAnUntypedNumber() {
    assertThat(wrapJson("{\"a\":12345678901234567.89,\"b\":[1.5,2]}").decode(Object.class))
        .isEqualTo(Map.of("a", new BigDecimal("12345678901234567.89"), "b", List.of(1.5, 2)));
  }

  @Test
  void readsTheLongNumbersAndKeysThatItWrites() {
    var value = Map.of("k".repeat(60_000), new BigDecimal("1.0001").pow(365));
    assertThat(EncodedValue.of(value).decode(new TypeToken<Map<String, BigDecimal>>() {}))
        .isEqualTo(value);
  }

  @Test
  void keepsTheStoredOrderOfASetWhoseHashCodesDifferBetweenProcesses() {
    record Review(int id, Decision decision) {}
    var reviews = IntStream.range(0, 50).mapToObj(id -> new Review(id, Decision.APPROVED)).toList();
    assertThat(EncodedValue.of(reviews).decode(new TypeToken<Set<Review>>() {}))
        .containsExactlyElementsOf(reviews);
  }

  @Test
  void writesTimesAsIsoStrings() {
    assertThat(EncodedValue.of(new Scan("a", Instant.EPOCH)))
        .isEqualTo(wrapJson("{\"port\":\"a\",\"time\":\"1970-01-01T00:00:00Z\"}"));
  }

  @Test
  void passesBytesThroughUnchanged() {
    byte[] bytes = {0, -1, 2};
    assertThat(EncodedValue.of(bytes).getBytes()).isEqualTo(bytes);
    assertThat(EncodedValue.of(bytes).decode(byte[].class)).isEqualTo(bytes);
  }

  @Test
  void ignoresAnUnknownFieldOfARecordedValueOnlyIfItIsNullOrDerived() throws IOException {
    EncodedValue extended = wrapJson("{\"cents\":5,\"duty\":1}");
    assertThat(extended.decode(Payment.class)).isEqualTo(new Payment(5));
    assertThatThrownBy(() -> JacksonCodec.DEFAULT.decodeRecorded(extended, Payment.class))
        .hasMessageContaining("duty");
    EncodedValue lossless = wrapJson("{\"duty\":null,\"cents\":5,\"free\":false}");
    assertThat(JacksonCodec.DEFAULT.decodeRecorded(lossless, Payment.class))
        .isEqualTo(new Payment(5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{", "{\"cents\":1} {}", "[]", "{\"cents\":\"many\"}", " "})
  void throwsOneExceptionTypeForMalformedPayloads(String text) {
    assertThatThrownBy(() -> wrapJson(text).decode(Payment.class))
        .isInstanceOf(PayloadDecodeException.class);
  }

  private static EncodedValue wrapJson(String text) {
    return EncodedValue.ofBytes(text.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
  }
}
