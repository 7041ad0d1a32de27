package dev.mailrun.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryStateStoreTest extends StateStoreContract {
  private static final byte[] KEY = {0, 0};

  @Override
  public StateStore openStore() {
    return new MemoryStateStore();
  }

  @Test
  void crashLeavesAnyPrefixThatIncludesTheFlushedWrites() {
    MemoryStateStore store = new MemoryStateStore();
    for (byte version = 1; version <= 4; version++) {
      WriteBatch batch = new WriteBatch();
      batch.put(Table.RUNS, KEY, new byte[] {version});
      store.write(batch);
      if (version == 2) {
        store.flush();
      }
    }
    assertThat(Stream.generate(() -> store.copyAfterCrash(random)).limit(100))
        .map(copy -> (int) copy.get(Table.RUNS, KEY)[0])
        .containsOnly(2, 3, 4);
    assertThat(store.copyFlushed().get(Table.RUNS, KEY)).containsExactly(2);
  }
}
