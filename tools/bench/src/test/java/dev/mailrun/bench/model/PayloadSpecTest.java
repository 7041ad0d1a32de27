package dev.mailrun.bench.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadSpecTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void compressesByTheRequestedFraction(double compressibility) throws IOException {
    var spec = new PayloadSpec(1_000, 0.5, compressibility, false);
    var compressed = new ByteArrayOutputStream();
    try (var deflater = new DeflaterOutputStream(compressed)) {
      for (int seed = 0; seed < 1_000; seed++) {
        deflater.write(spec.generatePayload(seed));
      }
    }
    assertThat(compressed.size() / 1e6).isCloseTo(1 - compressibility, within(0.05));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 11, 12, 1_500})
  void generatesValidJsonOfAnySize(int size) throws IOException {
    byte[] payload = new PayloadSpec(size, 0, 0.5, true).generatePayload(1);
    assertThat(new ObjectMapper().readTree(payload).isObject()).isTrue();
    assertThat(payload).hasSize(Math.max(size, 11));
  }
}
