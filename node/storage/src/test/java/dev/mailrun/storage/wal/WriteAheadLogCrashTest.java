package dev.mailrun.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.wal.WalRecovery.Status;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Crashes the log at random operations, including during recovery, and compares with a model. */
class WriteAheadLogCrashTest {
  private static final int CRASH_COUNT = 25;

  @Property(tries = 1000)
  void crashKeepsAllSyncedBatchesAndAtMostOneWholeOther(@ForAll long seed) {
    Model model = new Model(seed);
    for (int crash = 0; crash < CRASH_COUNT; crash++) {
      model.runUntilCrash();
    }
  }

  private static final class Model {
    private final SplittableRandom random;
    private final MemoryDisk disk = new MemoryDisk();
    private final NavigableMap<Long, ByteString> durable = new TreeMap<>();
    private final NavigableMap<Long, ByteString> inDoubt = new TreeMap<>();
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private long releasedPosition;

    Model(long seed) {
      random = new SplittableRandom(seed);
    }

    void runUntilCrash() {
      NavigableMap<Long, ByteString> replayed = new TreeMap<>();
      WalRecovery recovery = WalRecovery.replay(disk, replayed::put);
      assertThat(recovery.getStatus()).as(recovery.getDetail()).isNotEqualTo(Status.CORRUPT);
      NavigableMap<Long, ByteString> withBatchInDoubt = new TreeMap<>(durable);
      withBatchInDoubt.putAll(inDoubt);
      assertThat(replayed.tailMap(releasedPosition))
          .isIn(durable.tailMap(releasedPosition), withBatchInDoubt.tailMap(releasedPosition));

      disk.failAfter(random.nextInt(random.nextBoolean() ? 12 : 80));
      try {
        var settings = new WalSettings(random.nextInt(10) == 0 ? 2048 : 8192, 2);
        WriteAheadLog log = recovery.openLog(settings, backgroundTasks::add, random);
        // From here on, the outcome of the batch in doubt is final.
        durable.putAll(replayed);
        inDoubt.clear();
        for (int i = 0; i < 100; i++) {
          runOperation(log);
        }
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessageContaining("injected");
      }
      backgroundTasks.clear();
      if (random.nextBoolean()) {
        disk.losePower(random);
      } else {
        disk.killProcess();
      }
    }

    private void runOperation(WriteAheadLog log) {
      switch (random.nextInt(6)) {
        case 0 -> {
          releasedPosition = random.nextLong(releasedPosition, log.getEndPosition() + 1);
          log.releaseBelow(releasedPosition);
        }
        case 1 -> {
          if (!backgroundTasks.isEmpty()) {
            backgroundTasks.remove().run();
          }
        }
        case 2 ->
            durable
                .tailMap(releasedPosition)
                .forEach((position, record) -> assertThat(log.read(position)).isEqualTo(record));
        default -> appendBatch(log);
      }
    }

    /** Few sizes and contents make stale records line up with new ones. */
    private void appendBatch(WriteAheadLog log) {
      long position = log.getEndPosition();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        int size = 512 * random.nextInt(1, 3) - WalRecord.HEADER_BYTES;
        inDoubt.put(
            position, ByteString.copyFromUtf8((random.nextBoolean() ? "a" : "b").repeat(size)));
        position += WriteAheadLog.getStoredBytes(size);
      }
      List<ByteString> batch = new ArrayList<>(inDoubt.values());
      assertThat(log.append(batch)).containsExactly(inDoubt.keySet().toArray(Long[]::new));
      durable.putAll(inDoubt);
      inDoubt.clear();
    }
  }
}
