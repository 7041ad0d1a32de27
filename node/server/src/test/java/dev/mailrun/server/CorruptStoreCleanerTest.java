package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.transport.ManualEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CorruptStoreCleanerTest {
  @ParameterizedTest
  @CsvSource({
    "true, false, true, false",
    "true, false, false, true",
    "false, false, true, true",
    "true, true, true, true"
  })
  void deletesOnlyRedundantStoresWhoseSpaceTheRefillNeeds(
      boolean needsSpace,
      boolean hasBeenRecovered,
      boolean isRedundant,
      boolean isKept,
      @TempDir Path directory)
      throws IOException {
    Path oldest = Files.createDirectories(directory.resolve("store.corrupt-1/archive")).getParent();
    Path newest = Files.createDirectory(directory.resolve("store.corrupt-2"));
    Path current = Files.createDirectory(directory.resolve("store"));
    var loop = new ManualEventLoop();

    new CorruptStoreCleaner(
            loop,
            Runnable::run,
            new StoreDirectory(directory),
            () -> needsSpace && Files.exists(oldest),
            () -> hasBeenRecovered,
            onResult -> onResult.accept(isRedundant))
        .scheduleCheck();
    loop.advance(SECONDS.toNanos(60));

    assertThat(Files.exists(oldest)).isEqualTo(isKept);
    assertThat(newest).exists();
    assertThat(current).exists();
  }
}
