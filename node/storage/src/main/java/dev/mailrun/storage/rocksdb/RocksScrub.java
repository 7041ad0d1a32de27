package dev.mailrun.storage.rocksdb;

import dev.mailrun.storage.disk.Disk;
import java.lang.reflect.Constructor;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Replaces every table file, blob file and manifest of a database. The manifest has the first and
 * the last key of each table file that it has ever named.
 */
final class RocksScrub {
  /** RocksDB's default. */
  private static final int MANIFEST_AMPLIFICATION_PERCENT = 500;

  private final RocksDB database;
  private final RocksOptions options;
  private final Disk disk;
  private final RangeCompactor compactor;
  private final ArrayDeque<ColumnFamilyHandle> remainingFamilies;
  private final List<ColumnFamilyHandle> families;
  private final long startSequence;
  private final Set<String> obsoleteFileNames = new HashSet<>();
  private boolean hasNewManifest;
  private volatile boolean isDone;

  /** Prepares the scrub of the writes so far, which the caller flushes before it continues. */
  RocksScrub(
      RocksDB database,
      RocksOptions options,
      Disk disk,
      RangeCompactor compactor,
      List<ColumnFamilyHandle> families) {
    this.database = database;
    this.options = options;
    this.disk = disk;
    this.compactor = compactor;
    this.families = families;
    remainingFamilies = new ArrayDeque<>(families);
    startSequence = database.getLatestSequenceNumber();
  }

  boolean isDone() {
    return isDone;
  }

  /**
   * Does all that neither a snapshot, a cursor nor the disk space prevents. It runs on the
   * compactor's thread.
   */
  void continueScrub() throws RocksDBException {
    long snapshotSequence = database.getLongProperty("rocksdb.oldest-snapshot-sequence");
    if (!remainingFamilies.isEmpty() && snapshotSequence != 0 && snapshotSequence < startSequence) {
      return;
    }
    while (!remainingFamilies.isEmpty()) {
      ColumnFamilyHandle family = remainingFamilies.getFirst();
      List<String> fileNames = listTableFiles(family);
      if (!compactor.tryRewriteFamily(family)) {
        return;
      }
      obsoleteFileNames.addAll(fileNames);
      remainingFamilies.removeFirst();
    }
    if (!hasNewManifest) {
      replaceManifest();
      hasNewManifest = true;
    }
    // A cursor keeps the blob files of its table files.
    isDone = Collections.disjoint(obsoleteFileNames, disk.list(""));
  }

  private List<String> listTableFiles(ColumnFamilyHandle family) {
    return database.getColumnFamilyMetaData(family).levels().stream()
        .flatMap(level -> level.files().stream())
        .map(file -> file.fileName().replace("/", ""))
        .toList();
  }

  /** RocksDB starts a new manifest with the first flush after the present one exceeds its limit. */
  private void replaceManifest() throws RocksDBException {
    disk.list("").stream()
        .filter(name -> name.startsWith("MANIFEST-"))
        .forEach(obsoleteFileNames::add);
    setManifestLimit(1, 0);
    try {
      // No table has the format ID 0.
      database.delete(options.write, new byte[1]);
      database.flush(options.flush, families);
    } finally {
      setManifestLimit(options.database.maxManifestFileSize(), MANIFEST_AMPLIFICATION_PERCENT);
    }
  }

  /** RocksDB can change these options while it is open, but RocksJava's builder lacks them. */
  private void setManifestLimit(long minBytes, int amplificationPercent) throws RocksDBException {
    String[] names = {"max_manifest_file_size", "max_manifest_space_amp_pct"};
    String[] values = {Long.toString(minBytes), Integer.toString(amplificationPercent)};
    try {
      Constructor<MutableDBOptions> constructor =
          MutableDBOptions.class.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      database.setDBOptions(constructor.newInstance(names, values));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "RocksJava has no constructor of MutableDBOptions from names and values", e);
    }
  }
}
