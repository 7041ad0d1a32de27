package dev.mailrun.storage;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator over one table. Its upper bound also stops a scan over tombstones. */
final class RocksCursor implements KeyValueReader.Cursor {
  private final Table table;
  private final RocksIterator iterator;
  private final NativeGuard.Resource resource;
  private boolean positioned;

  RocksCursor(
      NativeGuard guard,
      RocksDB database,
      ColumnFamilyHandle family,
      ReadOptions baseOptions,
      Table table,
      byte[] endKey) {
    Slice upperBound = new Slice(StoreKeys.encodeKey(table, endKey));
    ReadOptions options = new ReadOptions(baseOptions).setIterateUpperBound(upperBound);
    this.table = table;
    this.iterator = database.newIterator(family, options);
    this.resource =
        guard.register(
            () -> {
              iterator.close();
              options.close();
              upperBound.close();
            });
  }

  @Override
  public boolean seek(byte[] key) {
    return resource.call(
        () -> {
          iterator.seek(StoreKeys.encodeKey(table, key));
          return updatePositioned();
        });
  }

  @Override
  public boolean next() {
    checkPositioned();
    return resource.call(
        () -> {
          iterator.next();
          return updatePositioned();
        });
  }

  @Override
  public byte[] getKey() {
    checkPositioned();
    return StoreKeys.decodeKey(resource.call(iterator::key));
  }

  @Override
  public byte[] getValue() {
    checkPositioned();
    return PatchChain.decodeValue(table, resource.call(iterator::value));
  }

  @Override
  public void close() {
    resource.close();
  }

  private boolean updatePositioned() throws RocksDBException {
    positioned = iterator.isValid();
    if (!positioned) {
      iterator.status();
    }
    return positioned;
  }

  private void checkPositioned() {
    if (!positioned) {
      throw new IllegalStateException("the cursor is not positioned on a key");
    }
  }
}
