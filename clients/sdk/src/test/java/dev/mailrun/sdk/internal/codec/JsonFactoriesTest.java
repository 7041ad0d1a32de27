package dev.mailrun.sdk.internal.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonFactoriesTest {
  /** Jackson's hash adds the groups of 4 bytes behind the first 12, so these keys have one hash. */
  private static final String COLLIDING_KEYS =
      IntStream.range(0, 1 << 12)
          .mapToObj(
              bits ->
                  IntStream.range(0, 12)
                      .mapToObj(bit -> (bits >> bit & 1) == 0 ? "A01/B02/" : "B02/A01/")
                      .collect(joining("", "\"warehouse-1/", "\":1")))
          .collect(joining(",", "{", "}"));

  private static Map<?, ?> decodeMap(byte[] json) throws IOException {
    return (Map<?, ?>)
        requireNonNull(
            JacksonCodec.DEFAULT.decode(
                EncodedValue.ofBytes(json, EncodedValue.JSON_CONTENT_TYPE), Map.class));
  }

  @Test
  void decodesKeysWithOneHash() throws IOException {
    assertThat(decodeMap(COLLIDING_KEYS.getBytes(UTF_8))).hasSize(1 << 12);
  }

  @Test
  void jackson3DecodesKeysWithOneHash() {
    assertThat(Jackson3Bridge.MAPPER.readTree(COLLIDING_KEYS.getBytes(UTF_8))).hasSize(1 << 12);
  }

  @Test
  void refusesMalformedUtf8() {
    assertThatIOException()
        .isThrownBy(() -> decodeMap("{\"city\":\"Zürich\"}".getBytes(ISO_8859_1)))
        .withMessageContaining("Invalid UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
  void decodesUnicodeWithAByteOrderMark(String charset) throws IOException {
    String city = "Zürich".repeat(2_000);
    byte[] json = ("\uFEFF{\"city\":\"" + city + "\"}").getBytes(Charset.forName(charset));

    assertThat(decodeMap(json)).isEqualTo(Map.of("city", city));
  }
}
