package dev.mailrun.storage.disk;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/**
 * The files of one node, except RocksDB's. Paths are relative and separated by {@code /}; the root
 * is the empty string. Every method blocks and is thread-safe, and reports an I/O error as {@link
 * java.io.UncheckedIOException}.
 *
 * <p>After a power loss, each 512-byte sector holds one of the versions written since its file was
 * last synced. A change to a directory is durable only after {@link #syncDirectory}. After a failed
 * sync its sectors stay readable, but no later sync covers them unless they are written again.
 */
public interface Disk {
  /** Durably creates a directory in the root, unless it exists. */
  void createDirectory(String directory);

  /** Opens a file for reading and writing, and creates it if it is missing. */
  OpenFile open(String path);

  /** Opens a file that exists, without the right to write it. */
  OpenFile openReadOnly(String path);

  /** Atomically replaces {@code target}, which is in the same directory as {@code source}. */
  void rename(String source, String target);

  /** Deletes a file if it exists. */
  void delete(String path);

  boolean exists(String path);

  /** Returns the sorted names of the files in {@code directory}, or none if it is missing. */
  List<String> list(String directory);

  void syncDirectory(String directory);

  long getFreeBytes();

  /** Returns a value that changes with each mount, which the restore of a volume needs. */
  long getMountId();

  /** Returns whether the file system can return to a snapshot under an unchanged mount ID. */
  boolean canRollBackWhileMounted();

  /** Returns the IDs of the volumes that hold the files, or none if their provider is unknown. */
  Set<String> listVolumeIds();

  FileIdentity getIdentity(String path);

  /** What distinguishes a file from its copies. */
  record FileIdentity(long inode, long birthTimeNanos) {}

  FileTimes getTimes(String path);

  /**
   * A file's mtime and ctime. A write makes them equal. A program can set the first, which advances
   * the second, as a change of the owner, the mode or the links does.
   */
  record FileTimes(long modifiedNanos, long changedNanos) {}

  /** A file handle. It stays valid when the file is renamed. */
  interface OpenFile extends AutoCloseable {
    /** Fills {@code buffer}, and returns false if the file ended first. */
    boolean read(long offset, ByteBuffer buffer);

    /**
     * Fills {@code buffer} if that needs no wait for the disk. Otherwise it returns false, leaves
     * {@code buffer} unchanged, and may start to load those bytes.
     */
    boolean readCached(long offset, ByteBuffer buffer);

    /** Writes all remaining bytes of {@code buffer}. */
    void write(long offset, ByteBuffer buffer);

    /** Starts to transfer written bytes to the disk, which shortens the next {@link #sync}. */
    default void startWriteback(long offset, int sizeBytes) {}

    /** Removes the synced pages that are wholly in a range from the page cache. */
    default void evictPages(long offset, int sizeBytes) {}

    /** Makes the contents and the size durable (fdatasync). */
    void sync();

    long getSize();

    /** Locks the file until this handle closes, and returns false if it is already locked. */
    boolean tryLock();

    @Override
    void close();
  }
}
