package dev.mailrun.storage.recordlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RecordCacheTest {
  private static final byte[] KEY = {0, 1, 2};
  private static final int RECORDS_PER_SEGMENT = 50;

  private final RecordCache cache = new RecordCache();

  @Test
  void trimmingEvictsTheOldestSegmentsAndRemovalsFreeEverything() {
    for (int number = 0; number < 3 * RECORDS_PER_SEGMENT; number++) {
      addRecord(number);
    }

    cache.trimTo(cache.getSizeBytes() - 1);

    for (int number = 0; number < 3 * RECORDS_PER_SEGMENT; number++) {
      assertThat(cache.findValue(createEntry(number)))
          .isEqualTo(number < RECORDS_PER_SEGMENT ? null : createValue(number));
      cache.removeValue(createEntry(number));
      assertThat(cache.findValue(createEntry(number))).isNull();
    }
    assertThat(cache.getSizeBytes()).isZero();
  }

  @Test
  void readDuringChangesReturnsTheValueOrNothing() {
    var lastNumber = new AtomicInteger();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              var random = new SplittableRandom(1);
              for (int number = 0; number < 200_000; number++) {
                addRecord(number);
                lastNumber.set(number);
                cache.removeValue(createEntry(Math.max(0, number - random.nextInt(100))));
                cache.trimTo(10_000);
              }
            });

    var random = new SplittableRandom(2);
    while (!writer.isDone()) {
      int number = Math.max(0, lastNumber.get() - random.nextInt(100));
      byte[] value = cache.findValue(createEntry(number));
      if (value != null) {
        assertThat(value).isEqualTo(createValue(number));
      }
    }
    writer.join();
    cache.trimTo(0);
  }

  private void addRecord(int number) {
    cache.addValue(createEntry(number), new Mutation(Table.RUNS, KEY, createValue(number)));
  }

  private static RecordEntry createEntry(int number) {
    int storedBytes = RecordEntry.computeStoredBytes(KEY, createValue(number).length);
    long location = RecordEntry.encodeLocation(0, number % RECORDS_PER_SEGMENT, storedBytes);
    return new RecordEntry(
        KEY, number / RECORDS_PER_SEGMENT, location, IndexKeyCodec.NONE, IndexKeyCodec.NONE);
  }

  private static byte[] createValue(int number) {
    byte[] value = new byte[number * 37 % 300];
    Arrays.fill(value, (byte) number);
    return value;
  }
}
