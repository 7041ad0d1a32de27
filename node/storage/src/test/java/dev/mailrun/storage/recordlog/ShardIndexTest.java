package dev.mailrun.storage.recordlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShardIndexTest {
  private static final int HASH_SEED = 7;

  @ParameterizedTest
  @EnumSource(names = {"RUNS", "PAYLOADS"})
  void randomChangesMatchAMap(Table table) {
    var random = new SplittableRandom(1);
    int shard = LogKeys.getShard(table, 5);
    ShardIndex index = ShardIndex.create(shard, HASH_SEED);
    Map<String, String> expected = new HashMap<>();
    for (int step = 1; step <= 100_000; step++) {
      byte[] key = createKey(shard, random.nextInt(4), random.nextInt(40));
      // The table alternates between growing and shrinking.
      boolean isPut = random.nextInt(10) < (step / 1_000 % 2 == 0 ? 8 : 1);
      RecordEntry entry = isPut ? createEntry(key, step) : null;
      String name = HexFormat.of().formatHex(key);

      String previous = isPut ? expected.put(name, describeEntry(entry)) : expected.remove(name);

      assertThat(describeEntry(index.replaceEntry(key, entry))).isEqualTo(previous);
      assertThat(describeEntry(index.findEntry(key))).isEqualTo(expected.get(name));
      if (step % 500 == 0) {
        assertThat(index.listEntries(table).stream().map(ShardIndexTest::describeEntry))
            .containsExactlyInAnyOrderElementsOf(expected.values());
      }
    }
    index.listEntries(table).forEach(entry -> index.replaceEntry(entry.key(), null));
    assertThat(index.getEntryBytes()).isZero();
  }

  @Test
  void consecutiveItemsStoreTheirKeyOnce() {
    int shard = LogKeys.getShard(Table.PAYLOADS, 5);
    ShardIndex index = ShardIndex.create(shard, HASH_SEED);
    for (int number = 0; number < 64; number++) {
      byte[] key = createKey(shard, 40, number);
      index.replaceEntry(key, createEntry(key, 1));
    }

    assertThat(index.getEntryBytes()).isLessThanOrEqualTo(64 * 16);
    index.clearTable();
  }

  private static byte[] createKey(int shard, int suffixBytes, int lastByte) {
    byte[] key = new byte[Character.BYTES + suffixBytes];
    Arrays.fill(key, (byte) 0xa5);
    key[key.length - 1] = (byte) (lastByte - 16);
    return ByteBuffer.wrap(key).putChar((char) shard).array();
  }

  private static RecordEntry createEntry(byte[] key, int version) {
    return new RecordEntry(key, version, 31L * version, IndexKeyCodec.NONE, IndexKeyCodec.NONE);
  }

  private static @Nullable String describeEntry(@Nullable RecordEntry entry) {
    return entry == null
        ? null
        : HexFormat.of().formatHex(entry.key()) + " " + entry.segmentId() + " " + entry.location();
  }
}
