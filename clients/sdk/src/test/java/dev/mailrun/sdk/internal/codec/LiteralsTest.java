package dev.mailrun.sdk.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the default codec with an equal one, which maps every value with Jackson. */
class LiteralsTest {
  private static final JacksonCodec REFERENCE =
      new JacksonCodec(JacksonCodec.createMapperBuilder().build());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "true",
        "false",
        "TRUE",
        "tru",
        "true ",
        "\"true\"",
        "0",
        "-0",
        "+1",
        "01",
        "1",
        "-1",
        " 1",
        "1 2",
        "1.0",
        "1e2",
        "\"1\"",
        "-",
        "\u0661",
        "2147483647",
        "2147483648",
        "-2147483649",
        "9223372036854775807",
        "9223372036854775808",
        "-9223372036854775808"
      })
  void decodesAndRefusesWhatJacksonDoes(String json) {
    for (Class<?> type : List.of(Boolean.class, Integer.class, Long.class, Object.class)) {
      // A decoder that reads outside of the payload gets another number.
      ByteString block = ByteString.copyFromUtf8("7" + json + "7");
      assertThat(describeOutcome(JacksonCodec.DEFAULT, block.substring(1, block.size() - 1), type))
          .isEqualTo(describeOutcome(REFERENCE, ByteString.copyFromUtf8(json), type));
    }
  }

  @Test
  void encodesWhatJacksonDoes() {
    for (Object value : List.of(true, false, 0, Integer.MIN_VALUE, -1L, Long.MIN_VALUE)) {
      assertThat(Payloads.encode(value)).isEqualTo(Payloads.encode(REFERENCE, value, Object.class));
    }
  }

  private static String describeOutcome(PayloadCodec codec, ByteString json, Class<?> type) {
    try {
      Object value =
          Payloads.decode(codec, Payload.newBuilder().setData(json).build(), TypeToken.of(type));
      return value == null ? "null" : value.getClass().getName() + " " + value;
    } catch (PayloadDecodeException e) {
      return e.getMessage();
    }
  }
}
