package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedRead;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.transport.ManualEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubServiceTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Integer> stoppedIndexes = new ArrayList<>();
  private boolean isDamaged;
  private boolean failsToOpen;
  private boolean arePeersFit;
  private boolean arePeersIntact = true;

  @Test
  void damagedNodesStopOneAtATimeAndOnlyWhileTheirPeersAreFit() {
    ScrubService first = startService(0);
    startService(1);
    loop.advance(SECONDS.toNanos(10));
    assertThat(first.getVerifiedBytes()).isEqualTo(10 << 20);
    assertThat(first.hasFoundDamage()).isFalse();

    isDamaged = true;
    loop.advance(SECONDS.toNanos(600));
    assertThat(first.hasFoundDamage()).isTrue();
    assertThat(stoppedIndexes).isEmpty();

    arePeersFit = true;
    loop.advance(SECONDS.toNanos(600));
    assertThat(stoppedIndexes).containsExactly(0);

    arePeersFit = true;
    loop.advance(SECONDS.toNanos(600));
    assertThat(stoppedIndexes).containsExactly(0, 1);
  }

  @Test
  void verificationContinuesAfterAFailureThatIsNoDamage() {
    ScrubService service = startService(0);
    arePeersFit = true;
    failsToOpen = true;
    loop.advance(SECONDS.toNanos(60));
    failsToOpen = false;
    loop.advance(SECONDS.toNanos(2));

    assertThat(service.getVerifiedBytes()).isPositive();
    assertThat(stoppedIndexes).isEmpty();
  }

  @Test
  void readThatSucceedsAgainCancelsTheStop(@TempDir Path directory) throws IOException {
    // A directory can be opened, and every read of it fails.
    Path file = Files.createDirectory(directory.resolve("probe"));
    ScrubService service = startService(0);
    arePeersFit = false;
    service.reportDamage(
        new FailedReadException("cannot read", new IOException(), new FailedRead(file, 0, 6))
            .toDamage());
    loop.advance(SECONDS.toNanos(60));
    assertThat(service.hasFoundDamage()).isTrue();

    Files.delete(file);
    Files.writeString(file, "intact");
    arePeersFit = true;
    loop.advance(SECONDS.toNanos(60));

    assertThat(service.hasFoundDamage()).isFalse();
    assertThat(stoppedIndexes).isEmpty();
  }

  @Test
  void failedReadStopsTheNodeOnlyOnceItsPeersAreIntact(@TempDir Path directory) {
    arePeersFit = true;
    arePeersIntact = false;
    startService(0)
        .reportDamage(
            new FailedReadException(
                    "cannot read", new IOException(), new FailedRead(directory, 0, 6))
                .toDamage());
    loop.advance(SECONDS.toNanos(600));
    assertThat(stoppedIndexes).isEmpty();

    arePeersIntact = true;
    loop.advance(SECONDS.toNanos(60));

    assertThat(stoppedIndexes).containsExactly(0);
  }

  private ScrubService startService(int nodeIndex) {
    var service =
        new ScrubService(
            loop,
            loop,
            this::verifyBlocks,
            new ScrubService.Redundancy(
                () -> arePeersFit, () -> nodeIndex, onResult -> onResult.accept(arePeersIntact)),
            failure -> {
              assertThat(failure).isInstanceOf(CorruptionException.class);
              stoppedIndexes.add(nodeIndex);
              // Peers forget a silent node's report after 3 s.
              loop.schedule(SECONDS.toNanos(3), () -> arePeersFit = false);
            });
    service.scheduleStep();
    return service;
  }

  private long verifyBlocks(int maxBytes) {
    if (failsToOpen) {
      throw new UncheckedIOException(new IOException("Too many open files"));
    }
    if (isDamaged) {
      throw new CorruptionException("archive/1.runs is damaged at offset 0");
    }
    return maxBytes;
  }
}
