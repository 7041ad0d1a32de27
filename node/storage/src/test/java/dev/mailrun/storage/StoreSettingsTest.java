package dev.mailrun.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreSettingsTest {
  @ParameterizedTest
  @CsvSource({"256, 64", "1024, 64", "2048, 320", "3072, 768", "3800, 1024", "1048576, 1024"})
  void scalesTheDefaultsDownForASmallMemory(long memoryMib, long expectedIndexMib) {
    long indexBytes = expectedIndexMib << 20;
    assertThat(StoreSettings.fitMemory(memoryMib << 20))
        .isEqualTo(new StoreSettings(indexBytes, indexBytes / 4, indexBytes / 8));
  }
}
