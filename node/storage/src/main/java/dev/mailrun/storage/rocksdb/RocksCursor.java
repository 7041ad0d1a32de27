package dev.mailrun.storage.rocksdb;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.storage.StoreKeys;
import java.util.List;
import java.util.function.UnaryOperator;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Scans one table through a RocksDB iterator for each of its column families, which hold
 * consecutive key ranges. The upper bound also stops a scan over tombstones.
 */
final class RocksCursor implements KeyValueReader.Cursor {
  private static final byte[] NO_BYTES = {};

  private final Table table;
  private final UnaryOperator<byte[]> decoder;
  private final List<RocksIterator> iterators;
  private final NativeGuard.Resource resource;
  private int iteratorIndex;
  private boolean positioned;

  /** {@code families} are those of {@code table}, from its first one to that of {@code endKey}. */
  RocksCursor(
      NativeGuard guard,
      RocksDB database,
      List<ColumnFamilyHandle> families,
      ReadOptions baseOptions,
      Table table,
      byte[] endKey,
      UnaryOperator<byte[]> decoder)
      throws RocksDBException {
    Slice upperBound = new Slice(StoreKeys.encodeKey(table, endKey));
    ReadOptions options = new ReadOptions(baseOptions).setIterateUpperBound(upperBound);
    this.table = table;
    this.decoder = decoder;
    this.iterators = database.newIterators(families, options);
    this.resource =
        guard.register(
            () -> {
              iterators.forEach(RocksIterator::close);
              options.close();
              upperBound.close();
            });
  }

  @Override
  public boolean seek(byte[] key) {
    int familyOffset =
        ColumnFamilies.findFamily(table, key) - ColumnFamilies.findFamily(table, NO_BYTES);
    iteratorIndex = Math.min(familyOffset, iterators.size() - 1);
    return resource.call(
        () -> {
          getIterator().seek(StoreKeys.encodeKey(table, key));
          return skipExhaustedIterators();
        });
  }

  @Override
  public boolean next() {
    checkPositioned();
    return resource.call(
        () -> {
          getIterator().next();
          return skipExhaustedIterators();
        });
  }

  @Override
  public byte[] getKey() {
    checkPositioned();
    return StoreKeys.decodeKey(resource.call(getIterator()::key));
  }

  @Override
  public byte[] getValue() {
    checkPositioned();
    return decoder.apply(resource.call(getIterator()::value));
  }

  @Override
  public void close() {
    resource.close();
  }

  private RocksIterator getIterator() {
    return iterators.get(iteratorIndex);
  }

  /** Moves on to the next family that has a key, and returns whether there is one. */
  private boolean skipExhaustedIterators() throws RocksDBException {
    positioned = false;
    while (!getIterator().isValid()) {
      getIterator().status();
      if (iteratorIndex == iterators.size() - 1) {
        return false;
      }
      iteratorIndex++;
      getIterator().seek(StoreKeys.encodeKey(table, NO_BYTES));
    }
    positioned = true;
    return true;
  }

  private void checkPositioned() {
    if (!positioned) {
      throw new IllegalStateException("the cursor is not positioned on a key");
    }
  }
}
