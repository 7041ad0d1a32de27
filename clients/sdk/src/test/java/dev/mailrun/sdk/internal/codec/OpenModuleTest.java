package dev.mailrun.sdk.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.JacksonCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many frameworks and build tools open packages of the JDK to the class path. */
final class OpenModuleTest {
  record Order(String name, long cents, Instant time, UUID id, List<Integer> counts) {}

  @Test
  void valuesOfOpenedPackagesRoundTrip(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/java.time=ALL-UNNAMED",
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                OpenModuleTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    if (!process.waitFor(2, TimeUnit.MINUTES)) {
      process.destroyForcibly();
    }

    assertThat(process.waitFor()).as("%.1000s", Files.readString(output)).isZero();
  }

  public static void main(String[] arguments) {
    var order = new Order("book", 950, Instant.EPOCH, new UUID(1_000, 2_000), List.of(1_000));
    Order copy = Payloads.decode(Payloads.encode(order), Order.class);
    assertThat(ValueComparison.findDifference(JacksonCodec.DEFAULT, order, copy)).isNull();
  }
}
