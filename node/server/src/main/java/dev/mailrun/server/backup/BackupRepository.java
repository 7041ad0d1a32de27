package dev.mailrun.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.ByteStrings;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.proto.EncodedRows;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.server.backup.format.Manifest;
import dev.mailrun.server.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The objects of all clusters in one location. An object is a format byte, a CRC-32C of its name
 * and the rest, and a zstd frame. Every method blocks and is thread-safe.
 */
public final class BackupRepository {
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int COMPRESSION_LEVEL = 1;

  /** A hold ends when the backup that was the newest at its writing has this age. */
  private static final Duration HOLD_DURATION = Duration.ofHours(1);

  private static final Pattern HOLD_NAME = Pattern.compile(".*/(\\d{1,10})-(\\d{1,10})");

  private final ObjectStore store;

  public BackupRepository(ObjectStore store) {
    this.store = store;
  }

  /** Returns the backups that can be restored, by cluster and from the oldest to the newest. */
  public List<BackupName> listRestorable() throws IOException {
    Map<String, Long> firstSequencesByCluster = new HashMap<>();
    List<BackupName> restorable = new ArrayList<>();
    for (BackupName name : listNames(BackupName.DIRECTORY)) {
      long firstSequence =
          firstSequencesByCluster.computeIfAbsent(name.clusterId(), _ -> name.getSequence());
      if (name.isComplete() && name.firstSequence() >= firstSequence) {
        restorable.add(name);
      }
    }
    return restorable;
  }

  /** Returns the names of a cluster's manifests, from the oldest to the newest. */
  List<BackupName> listManifests(String clusterId) throws IOException {
    return listNames(BackupName.DIRECTORY + "/" + clusterId);
  }

  private List<BackupName> listNames(String directory) throws IOException {
    return store.listObjects(directory, Integer.MAX_VALUE).stream()
        .map(BackupName::parse)
        .filter(Objects::nonNull)
        .toList();
  }

  void writeManifest(BackupName name, Manifest manifest) throws IOException {
    writeObject(name.toObjectName(), ByteBuffer.wrap(manifest.toByteArray()));
  }

  Manifest readManifest(BackupName name) throws IOException {
    return Manifest.parseFrom(readObject(name.toObjectName()));
  }

  /** Writes the object by which other nodes confirm that they have the coordinator's location. */
  void writeMarker(String clusterId, String backupId) throws IOException {
    writeObject(getMarkerName(clusterId, backupId), ByteBuffer.wrap(backupId.getBytes(UTF_8)));
  }

  void checkMarker(String clusterId, String backupId) throws IOException {
    if (store.getObject(getMarkerName(clusterId, backupId)) == null) {
      throw new IOException("Its backup-location lacks the objects of the coordinating node");
    }
  }

  /** Replaces the {@linkplain BackupMarks mark} of the node that {@code nodeKey} identifies. */
  void writeMark(String clusterId, String nodeKey, SyncMark mark) throws IOException {
    writeObject(getMarkName(clusterId, nodeKey), ByteBuffer.wrap(mark.toByteArray()));
  }

  /** Throws a {@link DamagedBackupException} if the mark is missing or corrupt. */
  SyncMark readMark(String clusterId, String nodeKey) throws IOException {
    return SyncMark.parseFrom(readObject(getMarkName(clusterId, nodeKey)));
  }

  private static String getMarkName(String clusterId, String nodeKey) {
    return "marks/" + clusterId + "/" + nodeKey;
  }

  void writeChunk(String name, WriteBatch rows) throws IOException {
    writeObject(name, ByteStrings.viewBytes(RowCodec.encode(rows).getData()));
  }

  WriteBatch readChunk(String name) throws IOException {
    return RowCodec.decode(
        EncodedRows.newBuilder()
            .setData(UnsafeByteOperations.unsafeWrap(readObject(name)))
            .build());
  }

  static String getChunkName(String clusterId, String backupId, int partitionSlot, int index) {
    return getDataDirectory(clusterId, backupId) + "/" + partitionSlot + "-" + index;
  }

  private static String getMarkerName(String clusterId, String backupId) {
    return getDataDirectory(clusterId, backupId) + "/marker";
  }

  private static String getDataDirectory(String clusterId, String backupId) {
    return getClusterDirectory(clusterId) + "/" + backupId;
  }

  private static String getClusterDirectory(String clusterId) {
    return "data/" + clusterId;
  }

  /** Keeps pruning from the objects of {@code name} for an hour of its cluster's backups. */
  void writeHold(BackupName name) throws IOException {
    List<BackupName> names = listManifests(name.clusterId());
    long newestSequence = (names.isEmpty() ? name : names.getLast()).getSequence();
    writeObject(
        getHoldDirectory(name.clusterId()) + "/" + name.firstSequence() + "-" + newestSequence,
        ByteBuffer.wrap(name.id().getBytes(UTF_8)));
  }

  private static String getHoldDirectory(String clusterId) {
    return "holds/" + clusterId;
  }

  /**
   * Deletes the holds that were written before the backup {@code firstRecentSequence}, and returns
   * the oldest backup that the others need.
   */
  private long pruneHolds(String clusterId, long firstRecentSequence) throws IOException {
    long firstHeld = Long.MAX_VALUE;
    for (String hold : store.listObjects(getHoldDirectory(clusterId), Integer.MAX_VALUE)) {
      Matcher matcher = HOLD_NAME.matcher(hold);
      if (!matcher.matches()) {
        continue;
      }
      if (Long.parseLong(matcher.group(2)) >= firstRecentSequence) {
        firstHeld = Math.min(firstHeld, Long.parseLong(matcher.group(1)));
      } else {
        store.deleteObjects(List.of(hold));
      }
    }
    return firstHeld;
  }

  /** Deletes the objects of an attempt whose manifest is never going to be written. */
  void deleteAttempt(String clusterId, String backupId) throws IOException {
    deleteWhile(getDataDirectory(clusterId, backupId), _ -> true);
  }

  /**
   * Deletes what neither the newest manifest, the newest complete one, a hold nor those within
   * {@code retention} need. A later backup needs nothing older than its parent does, so backups may
   * be written meanwhile. Manifests go first and in order, so a listed backup has all its objects.
   *
   * <p>A backup's age is the sum of the times between its successors, each at most two intervals.
   * So neither wrong clocks, their correction nor an outage expires a backup or keeps it for long.
   */
  void pruneBackups(String clusterId, Duration retention, Duration interval) throws IOException {
    List<BackupName> names = listManifests(clusterId);
    long firstNeeded = Long.MAX_VALUE;
    boolean hasComplete = false;
    if (names.isEmpty()) {
      return;
    }
    long firstRecentSequence = 0;
    long ageMillis = 0;
    long successorTime = names.getLast().windowEnd();
    for (BackupName name : names.reversed()) {
      ageMillis += Math.clamp(successorTime - name.windowEnd(), 0, 2 * interval.toMillis());
      successorTime = name.windowEnd();
      if (ageMillis <= retention.toMillis() || (name.isComplete() && !hasComplete)) {
        firstNeeded = Math.min(firstNeeded, name.firstSequence());
      }
      hasComplete |= name.isComplete();
      if (ageMillis <= HOLD_DURATION.toMillis()) {
        firstRecentSequence = name.getSequence();
      }
    }
    firstNeeded = Math.min(firstNeeded, pruneHolds(clusterId, firstRecentSequence));
    for (BackupName name : names) {
      if (name.getSequence() < firstNeeded) {
        store.deleteObjects(List.of(name.toObjectName()));
      }
    }
    String firstKeptName = getDataDirectory(clusterId, BackupName.createId(firstNeeded, 0));
    deleteWhile(getClusterDirectory(clusterId), name -> name.compareTo(firstKeptName) < 0);
  }

  private void deleteWhile(String directory, Predicate<String> isObsolete) throws IOException {
    List<String> deleted = List.of();
    do {
      List<String> names =
          store.listObjects(directory, ObjectStore.MAX_BATCH_SIZE).stream()
              .takeWhile(isObsolete)
              .toList();
      if (!names.isEmpty() && names.equals(deleted)) {
        throw new IOException("The object " + names.getFirst() + " exists after its deletion");
      }
      store.deleteObjects(names);
      deleted = names;
    } while (deleted.size() == ObjectStore.MAX_BATCH_SIZE);
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private void writeObject(String name, ByteBuffer content) throws IOException {
    int maxBytes = (int) Zstd.compressBound(content.remaining());
    byte[] object = new byte[HEADER_BYTES + maxBytes];
    long frameBytes =
        Zstd.compressByteArray(
            object,
            HEADER_BYTES,
            maxBytes,
            content.array(),
            content.position(),
            content.remaining(),
            COMPRESSION_LEVEL);
    object = Arrays.copyOf(object, HEADER_BYTES + (int) frameBytes);
    ByteBuffer.wrap(object).put(FORMAT).putInt(computeChecksum(name, object));
    store.putObject(name, object);
  }

  private byte[] readObject(String name) throws IOException {
    byte[] object = store.getObject(name);
    if (object == null) {
      throw new DamagedBackupException(name, "is missing");
    }
    if (object.length < HEADER_BYTES
        || ByteBuffer.wrap(object).getInt(1) != computeChecksum(name, object)) {
      throw new DamagedBackupException(name, "is corrupt: it does not match its checksum");
    }
    if (object[0] != FORMAT) {
      throw new DamagedBackupException(name, "has format " + object[0] + "; expected " + FORMAT);
    }
    int frameBytes = object.length - HEADER_BYTES;
    byte[] content =
        new byte[Math.toIntExact(Zstd.getFrameContentSize(object, HEADER_BYTES, frameBytes))];
    Zstd.decompressByteArray(content, 0, content.length, object, HEADER_BYTES, frameBytes);
    return content;
  }

  private static int computeChecksum(String name, byte[] object) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(UTF_8));
    checksum.update(object, HEADER_BYTES, object.length - HEADER_BYTES);
    return (int) checksum.getValue();
  }
}
