package dev.mailrun.values;

import static dev.mailrun.sdk.workflow.ReplayAssumption.UNKNOWN_SENDERS_WERE_0_3_0;
import static dev.mailrun.sdk.workflow.ReplayAssumption.UNKNOWN_SENDERS_WERE_CURRENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ThreadRules;
import dev.mailrun.sdk.internal.migration.AmbiguousHistoryException;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import dev.mailrun.sdk.internal.migration.UnknownSenderDecoder;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** A payload of 0.3.0 or of this release decodes as what was sent, or asks for an assumption. */
final class UnknownSenderTest {
  static final class EurosToCents extends StdConverter<Long, Long> {
    @Override
    public Long convert(Long euros) {
      return euros * 100;
    }
  }

  static final class CentsToEuros extends StdConverter<Long, Long> {
    @Override
    public Long convert(Long cents) {
      return cents / 100;
    }
  }

  record Charge(
      @JsonSerialize(converter = CentsToEuros.class)
          @JsonDeserialize(converter = EurosToCents.class)
          Long amount) {}

  @Test
  void eventFromAClientOfRelease3IsNotConverted() {
    var charge = new Charge(1250L);
    var type = TypeToken.of(Charge.class);
    Payload payload = encodeAsRelease3(charge, type);

    assertThatThrownBy(() -> decode(payload, type))
        .isInstanceOf(AmbiguousHistoryException.class)
        .hasMessageContainingAll("Charge", "UNKNOWN_SENDERS_WERE_0_3_0");
    assertThat(decode(payload, type, UNKNOWN_SENDERS_WERE_0_3_0)).isEqualTo(charge);
    assertThat(decode(payload, type, UNKNOWN_SENDERS_WERE_CURRENT)).isEqualTo(new Charge(125_000L));
  }

  @Test
  void encodedValueFromAnUnknownSenderDecodesOnlyIfItHasOneMeaning() {
    Payload payload = encodeAsRelease3(new Charge(1250L), TypeToken.of(Charge.class));
    EncodedValue value = decode(payload, TypeToken.of(EncodedValue.class));

    assertThatThrownBy(() -> value.decode(Charge.class))
        .isInstanceOf(PayloadDecodeException.class)
        .hasMessageContaining("its sender is unknown");
    assertThat(value.decode(new TypeToken<Map<String, Long>>() {})).containsEntry("amount", 1250L);
  }

  @Test
  void payloadThatFitsNeitherReleaseIsADecodingError() {
    assertThatThrownBy(() -> decode(wrapText("{\"amount\":1.5}"), TypeToken.of(Charge.class)))
        .isInstanceOf(PayloadDecodeException.class)
        .hasMessageContaining("field /amount");
  }

  /** The samples of these classes have two meanings as an HTTP caller writes them. */
  private static final Set<Class<?>> AMBIGUOUS_CLASSES =
      Set.of(
          Jackson3Samples.Contact.class, ApiModelSamples.Order.class, Priced.class, Trimmed.class);

  static Stream<ValueSample<?>> listSamplesOfRelease3() {
    return ValueSampleTest.listSamples().filter(UnknownSenderTest::isSupportedByRelease3);
  }

  private static boolean isSupportedByRelease3(ValueSample<?> sample) {
    try {
      Payload payload = encodeAsRelease3(sample.value(), sample.type());
      return ThreadRules.callWithRules(
          EarlierRules.SECOND_STRICT,
          () ->
              Payloads.decode(JacksonCodec.DEFAULT, payload, sample.type()) != null
                  && Payloads.findTransferDifference(JacksonCodec.DEFAULT, sample.value()) == null);
    } catch (IllegalArgumentException | PayloadDecodeException e) {
      return false;
    }
  }

  @ParameterizedTest
  @MethodSource("listSamplesOfRelease3")
  <T> void sampleOfRelease3NeedsNoAssumption(ValueSample<T> sample) {
    Payload payload = encodeAsRelease3(sample.value(), sample.type());

    assertThat(decode(payload, sample.type())).isEqualTo(sample.value());
  }

  @ParameterizedTest
  @MethodSource("dev.mailrun.values.ValueSampleTest#listSamples")
  <T> void sampleOfAnHttpCallerIsNeverAnotherValue(ValueSample<T> sample) {
    Payload payload = wrapText(sample.json());

    assertThat(decode(payload, sample.type(), UNKNOWN_SENDERS_WERE_CURRENT))
        .isEqualTo(sample.value());
    try {
      assertThat(decode(payload, sample.type())).isEqualTo(sample.value());
    } catch (AmbiguousHistoryException e) {
      assertThat(sample.value().getClass()).isIn(AMBIGUOUS_CLASSES);
    }
  }

  @Test
  void kotlinDurationOfRelease3NeedsNoAssumption() {
    ValueSample<?> sample =
        KotlinSamples.listSamples().stream()
            .filter(candidate -> candidate.value() instanceof Delivery)
            .findFirst()
            .orElseThrow();

    assertThat((Object) decode(encodeAsRelease3(sample.value(), sample.type()), sample.type()))
        .isEqualTo(sample.value());
  }

  private static Payload wrapText(String json) {
    return Payloads.toPayload(Json.wrapText(json));
  }

  private static Payload encodeAsRelease3(Object value, TypeToken<?> type) {
    return ThreadRules.callWithRules(
        EarlierRules.SECOND_STRICT,
        () -> Payloads.encode(JacksonCodec.DEFAULT, value, type.getType()));
  }

  private static <T> T decode(Payload payload, TypeToken<T> type, ReplayAssumption... assumptions) {
    return new UnknownSenderDecoder<>(
            JacksonCodec.DEFAULT,
            type,
            CodecRules.CURRENT,
            bytes -> Payloads.decode(JacksonCodec.DEFAULT, bytes, type),
            Set.of(assumptions))
        .decode(payload);
  }
}
