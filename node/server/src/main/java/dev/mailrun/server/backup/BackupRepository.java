package dev.mailrun.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.ByteStrings;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.proto.EncodedRows;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.server.backup.format.Layer;
import dev.mailrun.server.backup.format.Manifest;
import dev.mailrun.server.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

  /**
   * The complete backups, by cluster and from the oldest to the newest.
   *
   * @param damaged those whose chain lacks a manifest, or has recorded damage
   */
  public record Catalog(List<BackupName> restorable, List<BackupName> damaged) {}

  private final ObjectStore store;

  public BackupRepository(ObjectStore store) {
    this.store = store;
  }

  /** Returns the backups that can be restored, by cluster and from the oldest to the newest. */
  public List<BackupName> listRestorable() throws IOException {
    return readCatalog().restorable();
  }

  public Catalog readCatalog() throws IOException {
    var catalog = new Catalog(new ArrayList<>(), new ArrayList<>());
    for (List<String> names :
        store.listObjects(BackupName.DIRECTORY, Integer.MAX_VALUE).stream()
            .collect(
                groupingBy(
                    name -> name.substring(0, name.lastIndexOf('/')), TreeMap::new, toList()))
            .values()) {
      var listing = new ManifestListing(names);
      catalog.restorable().addAll(listing.listRestorable());
      catalog.damaged().addAll(listing.listDamaged());
    }
    return catalog;
  }

  /**
   * Finds a complete backup.
   *
   * @throws DamagedBackupException if its chain lacks a manifest, or recorded damage still exists
   */
  public Optional<BackupName> findBackup(String backupId) throws IOException {
    Catalog catalog = readCatalog();
    for (BackupName name : catalog.damaged()) {
      if (name.id().equals(backupId)) {
        new StoredBackup(this, name).loadChain();
        for (long sequence : readListing(name.clusterId()).getDamagedSequences()) {
          if (sequence >= name.firstSequence() && sequence <= name.getSequence()) {
            verifyRecordedObject(name.clusterId(), sequence);
          }
        }
        return Optional.of(name);
      }
    }
    return catalog.restorable().stream().filter(name -> name.id().equals(backupId)).findFirst();
  }

  ManifestListing readListing(String clusterId) throws IOException {
    return new ManifestListing(
        store.listObjects(BackupName.DIRECTORY + "/" + clusterId, Integer.MAX_VALUE));
  }

  /** Returns the names of a cluster's manifests, from the oldest to the newest. */
  List<BackupName> listManifests(String clusterId) throws IOException {
    return readListing(clusterId).getNames();
  }

  /** Ends the listing and the continuation of the backups that need backup {@code sequence}. */
  void recordDamage(String clusterId, long sequence, DamagedBackupException damage)
      throws IOException {
    writeObject(
        ManifestListing.getDamageName(clusterId, sequence),
        ByteBuffer.wrap(damage.objectName.getBytes(UTF_8)));
  }

  /**
   * Deletes each record of damage whose object is now intact. One read proves no damage, since a
   * proxy may have answered it.
   */
  void clearResolvedDamage(String clusterId, ManifestListing listing) throws IOException {
    for (long sequence : listing.getDamagedSequences()) {
      try {
        verifyRecordedObject(clusterId, sequence);
      } catch (DamagedBackupException stillDamaged) {
        continue;
      }
      store.deleteObjects(List.of(ManifestListing.getDamageName(clusterId, sequence)));
    }
  }

  private void verifyRecordedObject(String clusterId, long sequence) throws IOException {
    byte[] objectName = readObject(ManifestListing.getDamageName(clusterId, sequence));
    var _ = readObject(new String(objectName, UTF_8));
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

  /** A network file system may omit a recent chunk, which {@link #verifyObject} then finds. */
  Set<String> listChunks(String clusterId, String exportId) throws IOException {
    return new HashSet<>(
        store.listObjects(getDataDirectory(clusterId, exportId), Integer.MAX_VALUE));
  }

  static List<String> listChunkNames(
      String clusterId, String exportId, int partitionSlot, Layer layer) {
    return IntStream.range(layer.getFirstChunk(), layer.getEndChunk())
        .mapToObj(index -> getChunkName(clusterId, exportId, partitionSlot, index))
        .toList();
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
   * Deletes what neither the newest manifest, the newest restorable one, a hold nor those within
   * {@code retention} need. A later backup needs nothing older than its parent does, so backups may
   * be written meanwhile. Manifests go first and in order, so a listed backup has all its objects.
   *
   * <p>A backup's age is the sum of the times between its successors, each at most two intervals.
   * So neither wrong clocks, their correction nor an outage expires a backup or keeps it for long.
   */
  void pruneBackups(String clusterId, Duration retention, Duration interval) throws IOException {
    ManifestListing listing = readListing(clusterId);
    List<BackupName> names = listing.getNames();
    long firstNeeded = Long.MAX_VALUE;
    boolean hasRestorable = false;
    if (names.isEmpty()) {
      return;
    }
    long firstRecentSequence = 0;
    long ageMillis = 0;
    long successorTime = names.getLast().windowEnd();
    for (BackupName name : names.reversed()) {
      ageMillis += Math.clamp(successorTime - name.windowEnd(), 0, 2 * interval.toMillis());
      successorTime = name.windowEnd();
      if (ageMillis <= retention.toMillis() || (name.isComplete() && !hasRestorable)) {
        firstNeeded = Math.min(firstNeeded, name.firstSequence());
      }
      hasRestorable |= listing.isRestorable(name);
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
    for (long sequence : listing.getDamagedSequences()) {
      if (sequence < firstNeeded) {
        store.deleteObjects(List.of(ManifestListing.getDamageName(clusterId, sequence)));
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

  /** Throws a {@link DamagedBackupException} if the object is missing or fails its checksum. */
  void verifyObject(String name) throws IOException {
    var _ = readVerifiedBytes(name);
  }

  private byte[] readVerifiedBytes(String name) throws IOException {
    byte[] object = store.getObject(name);
    if (object == null) {
      throw new DamagedBackupException(name, "is missing");
    }
    if (object.length < HEADER_BYTES
        || ByteBuffer.wrap(object).getInt(1) != computeChecksum(name, object)) {
      throw new DamagedBackupException(name, "is corrupt: it does not match its checksum");
    }
    return object;
  }

  private byte[] readObject(String name) throws IOException {
    byte[] object = readVerifiedBytes(name);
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
