package dev.mailrun.cluster.formation;

import static dev.mailrun.cluster.formation.MembershipFiles.ADMISSION_FILE;
import static dev.mailrun.cluster.formation.MembershipFiles.MEMBERSHIP_FILE;
import static dev.mailrun.cluster.formation.MembershipFiles.deriveMembership;

import com.google.protobuf.MessageLite;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.Admission;
import dev.mailrun.cluster.wire.AdmissionRecord;
import dev.mailrun.cluster.wire.Founding;
import dev.mailrun.cluster.wire.MembershipRecord;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.storage.directory.DataDirectory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a node's identity and last map in its data directory, so that a restart needs neither a
 * seed nor a controller. Either of its two files is enough to recover the identity.
 *
 * <p>A node may create the founding replicas, which vote at once, only if the founding record names
 * its disk token. An emptied, restored or damaged directory therefore never does so a second time.
 */
public final class MembershipStore {
  private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final MemberEnvironment environment;
  private AdmissionRecord admissionRecord = AdmissionRecord.getDefaultInstance();
  private MembershipRecord membership = MembershipRecord.getDefaultInstance();
  private List<Runnable> nextWriteCallbacks = new ArrayList<>();
  private boolean dirty;
  private boolean writing;
  private int pauseCount;
  private boolean hasUrgentChange;
  private boolean closed;

  public MembershipStore(MemberEnvironment environment) {
    this.environment = environment;
  }

  /** Reads the files. It blocks, and must precede the recovery of the replicas. */
  public void load() {
    DataDirectory directory = environment.directory();
    var files = new MembershipFiles(directory);
    AdmissionRecord storedAdmission = files.getAdmission();
    if (storedAdmission != null) {
      admissionRecord = storedAdmission;
    }
    membership = files.getMembership();
    boolean untrusted = files.isDamaged() || directory.getOrigin().isCopy();
    if (getNodeId() != 0 && untrusted) {
      membership = membership.toBuilder().setBootstrapPending(false).build();
      directory.write(MEMBERSHIP_FILE, membership.toByteString());
    } else if (getNodeId() == 0 && (untrusted || storedAdmission == null)) {
      long diskToken = environment.random().nextLong();
      admissionRecord = AdmissionRecord.newBuilder().setDiskToken(diskToken).build();
      directory.write(ADMISSION_FILE, admissionRecord.toByteString());
    }
    if (directory.getOrigin() == DataDirectory.Origin.REMOUNTED
        && directory.getWitnessedLogEnd() == null
        && getMap().getNodesCount() == 1
        && membership.getUnverifiedMapVersion() == 0) {
      membership = membership.toBuilder().setUnverifiedMapVersion(getMap().getVersion()).build();
      directory.write(MEMBERSHIP_FILE, membership.toByteString());
    }
  }

  /** Returns 0 until the node is admitted. */
  public int getNodeId() {
    return membership.getNodeId();
  }

  public ClusterMap getMap() {
    return membership.getMap();
  }

  public boolean isBootstrapPending() {
    return membership.getBootstrapPending();
  }

  public Founding getFounding() {
    return admissionRecord.getAdmission().getFounding();
  }

  /** An emptied node of a fork keeps the token that the map had at its admission. */
  public long getForkToken() {
    NodeInfo admitted = new Topology(admissionRecord.getAdmission().getMap()).findNode(getNodeId());
    return admissionRecord.getForkToken() != 0 || admitted == null
        ? admissionRecord.getForkToken()
        : admitted.getForkToken();
  }

  /** Returns the settings revision of the last fork of this directory, or of its admission. */
  public long getForkRevision() {
    return admissionRecord.getAdmission().getMap().getSettings().getRevision();
  }

  /** Returns the nodes whose copies were forked, or none after {@link #markForkResumed}. */
  public List<Integer> listForkedNodeIds() {
    return membership.getForkedNodeIdsList();
  }

  /** Returns the stored fork token of {@code nodeId}, or 0. */
  public long findForkToken(int nodeId) {
    return membership.getForkTokensOrDefault(nodeId, 0);
  }

  /** Stores the tokens. If a node already has another one, {@code onDurable} never runs. */
  public void saveForkTokens(Map<Integer, Long> tokensByNodeId, Runnable onDurable) {
    if (tokensByNodeId.entrySet().stream()
        .anyMatch(
            entry ->
                findForkToken(entry.getKey()) != 0
                    && findForkToken(entry.getKey()) != entry.getValue())) {
      return;
    }
    MembershipRecord next = membership.toBuilder().putAllForkTokens(tokensByNodeId).build();
    if (tokensByNodeId.isEmpty() || (next.equals(membership) && !dirty && !writing)) {
      onDurable.run();
    } else {
      nextWriteCallbacks.add(onDurable);
      hasUrgentChange = true;
      saveMembership(next);
    }
  }

  public void markForkResumed() {
    saveMembership(membership.toBuilder().clearForkedNodeIds().build());
  }

  long getDiskToken() {
    return admissionRecord.getDiskToken();
  }

  void saveAdmission(Admission admission, Runnable onDurable) {
    AdmissionRecord newRecord = admissionRecord.toBuilder().setAdmission(admission).build();
    writeFile(
        ADMISSION_FILE,
        newRecord,
        () -> {
          admissionRecord = newRecord;
          saveMembership(deriveMembership(newRecord));
          onDurable.run();
        });
  }

  /**
   * Stores {@code map} in the background. One that announces a split is written without a pause, so
   * that no copy of the directory has the split without the map. Its fork would reuse the group ID.
   */
  public void saveMap(ClusterMap map) {
    if (map.getVersion() > getMap().getVersion()) {
      hasUrgentChange |= map.getPartitionsCount() > getMap().getPartitionsCount();
      MembershipRecord.Builder next = membership.toBuilder().setMap(map);
      if (map.getNodesCount() > 1 && membership.getUnverifiedMapVersion() != 0) {
        next.clearUnverifiedMapVersion().setHasGrownUnverified(true);
      }
      saveMembership(next.build());
    }
  }

  /**
   * Returns whether the only node has changed its map on a disk that may predate the growth of the
   * cluster. The map's version is then not comparable with those of other nodes.
   */
  public boolean mayHaveDivergedMap() {
    long unverifiedVersion = membership.getUnverifiedMapVersion();
    return unverifiedVersion != 0 && getMap().getVersion() > unverifiedVersion;
  }

  /** Returns whether the map grew from one node on a disk that may predate an earlier growth. */
  public boolean hasGrownUnverified() {
    return membership.getHasGrownUnverified();
  }

  public boolean isBanned(int nodeId) {
    return membership.getBannedNodeIdsList().contains(nodeId)
        || getMap().getBannedNodeIdsList().contains(nodeId);
  }

  /** Returns the nodes that this node has banned, and the map has not. */
  public List<Integer> listUnpublishedBans() {
    return membership.getBannedNodeIdsList().stream()
        .filter(nodeId -> !getMap().getBannedNodeIdsList().contains(nodeId))
        .toList();
  }

  /** Bans {@code nodeIds} at once and for ever. */
  public void banNodes(Collection<Integer> nodeIds, Runnable onDurable) {
    List<Integer> addedIds = nodeIds.stream().filter(nodeId -> !isBanned(nodeId)).toList();
    nextWriteCallbacks.add(onDurable);
    saveMembership(membership.toBuilder().addAllBannedNodeIds(addedIds).build());
  }

  /** Returns the value of {@link #saveSupersedingNodeId}, or 0. */
  public int getSupersedingNodeId() {
    return membership.getSupersedingNodeId();
  }

  public void saveSupersedingNodeId(int nodeId, Runnable onDurable) {
    nextWriteCallbacks.add(onDurable);
    hasUrgentChange = true;
    saveMembership(membership.toBuilder().setSupersedingNodeId(nodeId).build());
  }

  public void markBootstrapped() {
    saveMembership(membership.toBuilder().setBootstrapPending(false).build());
  }

  /** Starts no further writes. */
  public void close() {
    closed = true;
  }

  private void saveMembership(MembershipRecord newMembership) {
    membership = newMembership;
    dirty = true;
    writeMembershipIfDirty();
  }

  private void writeMembershipIfDirty() {
    if (dirty && !writing && (pauseCount == 0 || hasUrgentChange) && !closed) {
      dirty = false;
      hasUrgentChange = false;
      writing = true;
      // The end of the bootstrap must not wait.
      long pauseNanos = isBootstrapPending() ? 0 : MIN_WRITE_INTERVAL_NANOS;
      List<Runnable> callbacks = nextWriteCallbacks;
      nextWriteCallbacks = new ArrayList<>();
      writeFile(
          MEMBERSHIP_FILE,
          membership,
          () -> {
            writing = false;
            pauseCount++;
            environment.loop().schedule(pauseNanos, this::endPause);
            callbacks.forEach(Runnable::run);
            writeMembershipIfDirty();
          });
    }
  }

  private void endPause() {
    pauseCount--;
    writeMembershipIfDirty();
  }

  private void writeFile(String name, MessageLite contents, Runnable onDurable) {
    environment.runBlocking(
        () -> environment.directory().write(name, contents.toByteString()), onDurable);
  }
}
