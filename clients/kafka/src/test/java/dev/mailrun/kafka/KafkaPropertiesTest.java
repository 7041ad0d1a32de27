package dev.mailrun.kafka;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaPropertiesTest {
  @ParameterizedTest
  @CsvSource({
    "enable.auto.commit=true, needs 'false'",
    "auto.offset.reset=latest, needs 'none'",
    "isolation.level=read_uncommitted, needs 'read_committed'",
    "acks=1, needs 'all'",
    "transactional.id=a, remove transactional.id",
    "acks=-1, Set --bootstrap-servers",
    "enable.auto.commit=False, Set --bootstrap-servers",
    "acks=all, Set --bootstrap-servers"
  })
  void refusesAFileThatWouldWeakenAGuaranteeOrNamesNoBroker(
      String line, String expectedMessage, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("client.properties"), line);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new KafkaProperties(file, null, "group"))
        .withMessageContaining(expectedMessage);
  }
}
