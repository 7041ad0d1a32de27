package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.SourceBuilds;
import dev.mailrun.server.backup.format.BackupMessage;
import dev.mailrun.server.backup.format.BackupStatus;
import dev.mailrun.server.backup.format.ExportPlan;
import dev.mailrun.server.backup.format.Layer;
import dev.mailrun.server.backup.format.Manifest;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.backup.format.StepReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, publishes and prunes the backups of a cluster. Each attempt continues from the newest
 * manifest in the repository, so any node can take over, and then collects the exports that have
 * begun. Two coordinators at once only give that manifest two children, which are both right.
 */
final class BackupCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCoordinator.class);
  private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(10);
  private static final long FIRST_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** The ID of the next backup, and the manifest that it continues, which may be empty. */
  private record Head(String nextId, String name, Manifest manifest, ManifestListing listing) {}

  private final BackupEnvironment environment;
  private final BackupRepository repository;
  private final ChainVerifier verifier;
  private final RandomGenerator random;
  private final BiConsumer<Integer, BackupMessage> sender;
  private final BackupStatus.Builder status = BackupStatus.newBuilder();
  private @Nullable CutAttempt attempt;
  private @Nullable ExportCollector collector;
  private @Nullable String abandonedId;
  private String maintenanceFailure = "";
  private boolean isBusy;
  private boolean isMaintaining;
  private long dueNanos;
  private long retryDelayNanos = FIRST_RETRY_DELAY_NANOS;

  BackupCoordinator(
      BackupEnvironment environment,
      RandomGenerator random,
      BiConsumer<Integer, BackupMessage> sender) {
    this.environment = environment;
    this.repository = environment.repository();
    this.verifier = new ChainVerifier(repository, environment.settings().limits());
    this.random = random;
    this.sender = sender;
    dueNanos = environment.loop().getNanoTime();
  }

  void onReply(int nodeId, String backupId, StepReply reply) {
    if (collector != null) {
      collector.onReply(nodeId, backupId, reply);
    } else if (attempt != null) {
      attempt.onReply(nodeId, backupId, reply);
    }
  }

  /** Starts a backup if one is due. {@code known} is the last status that this node has got. */
  void poll(ClusterMap map, BackupStatus known) {
    long nowNanos = environment.loop().getNanoTime();
    if (isBusy || nowNanos - dueNanos < 0) {
      return;
    }
    isBusy = true;
    status.clear().mergeFrom(known);
    dueNanos = nowNanos + environment.settings().interval().toNanos();
    long token = random.nextLong();
    String obsoleteId = abandonedId;
    abandonedId = null;
    environment.execute(
        () -> prepareAttempt(map, token, obsoleteId),
        head -> startAttempt(map, head),
        failure -> fail(map, BackupEnvironment.describeFailure(failure)));
  }

  /** It ends with a write, so that a repository that refuses those blocks no delivery. */
  private Head prepareAttempt(ClusterMap map, long token, @Nullable String obsoleteId)
      throws IOException {
    String clusterId = map.getClusterId();
    if (obsoleteId != null) {
      try {
        repository.deleteAttempt(clusterId, obsoleteId);
      } catch (IOException e) {
        LOG.debug("The objects of attempt {} remain until they are pruned", obsoleteId, e);
      }
    }
    ManifestListing listing = repository.readListing(clusterId);
    List<BackupName> names = listing.getNames();
    long sequence = names.isEmpty() ? 1 : names.getLast().getSequence() + 1;
    String nextId = BackupName.createId(sequence, token);
    Manifest parent = findParent(listing, map);
    repository.writeMarker(clusterId, nextId);
    return parent == null
        ? new Head(nextId, "", Manifest.getDefaultInstance(), listing)
        : new Head(nextId, names.getLast().toObjectName(), parent, listing);
  }

  /**
   * Returns the newest manifest, or null if the next backup cannot continue from it. It throws if
   * the manifests are those of another cluster.
   */
  private @Nullable Manifest findParent(ManifestListing listing, ClusterMap map)
      throws IOException {
    if (listing.getNames().isEmpty()) {
      return null;
    }
    BackupName newest = listing.getNames().getLast();
    try {
      Manifest manifest = repository.readManifest(newest);
      ForkTokens.checkOwner(manifest, map);
      if (listing.hasIntactChain(newest)) {
        return manifest;
      }
      LOG.warn(
          "The backup with sequence number {} lacks its manifest or has a damaged object, so the next backup copies everything",
          listing.findBrokenSequence(newest));
      return null;
    } catch (DamagedBackupException e) {
      LOG.warn("{}, so the next backup copies everything", e.getMessage());
      repository.recordDamage(map.getClusterId(), newest.getSequence(), e);
      return null;
    }
  }

  private void startAttempt(ClusterMap map, Head head) {
    // The known status may be that of another location, or precede the discovery of damage.
    long knownTime = status.getRestorableTime();
    status.clearRestorableTime();
    head.listing().listRestorable().forEach(this::recordBackup);
    if (status.getRestorableTime() < knownTime) {
      publishStatus(map, status.getFailure());
    }
    collector = null;
    attempt =
        new CutAttempt(
            environment.loop(),
            sender,
            ExportPlan.newBuilder()
                .setExportId(head.nextId())
                .setParentName(head.name())
                .setCopiesOnlyMissingBases(
                    !head.name().isEmpty() && !head.listing().getNames().getLast().isComplete())
                .build(),
            map.getNodesList().stream().map(NodeInfo::getId).toList(),
            cut -> collectExports(map, head, cut),
            failure -> {
              abandonedId = head.nextId();
              fail(map, failure);
            });
    attempt.start();
  }

  private void collectExports(ClusterMap map, Head head, CutAttempt.Result cut) {
    collector =
        new ExportCollector(
            environment.loop(),
            sender,
            cut,
            head.manifest().getPartitionsList(),
            exports -> {
              if (exports.partitions().isEmpty()) {
                abandonedId = exports.haveAllFailed() ? cut.plan().getExportId() : null;
                fail(map, exports.failure());
              } else {
                environment.execute(
                    () -> dropAbsentExports(map.getClusterId(), cut.plan(), exports),
                    present -> publishBackup(map, head, cut.plan(), present),
                    failure -> fail(map, BackupEnvironment.describeFailure(failure)));
              }
            });
    collector.start();
  }

  /**
   * Returns {@code exports} without the partitions whose chunks this location lacks. A node offers
   * its last export until a manifest has that sequence number, even if it wrote the chunks to
   * another location, or they have been deleted. So the rest is published even if it is empty.
   */
  private ExportCollector.Result dropAbsentExports(
      String clusterId, ExportPlan plan, ExportCollector.Result exports) throws IOException {
    Set<String> listed = repository.listChunks(clusterId, plan.getExportId());
    List<PartitionCut> present = new ArrayList<>();
    String failure = exports.failure();
    for (PartitionCut cut : exports.partitions()) {
      try {
        for (Layer layer : cut.getLayersList()) {
          for (String chunk :
              BackupRepository.listChunkNames(
                  clusterId, plan.getExportId(), cut.getFirstSlot(), layer)) {
            if (!listed.contains(chunk)) {
              repository.verifyObject(chunk);
            }
          }
        }
        present.add(cut);
      } catch (DamagedBackupException e) {
        failure = e.getMessage() + " in the backup-location of the coordinating node";
      }
    }
    return new ExportCollector.Result(
        present, failure, exports.haveAllFailed(), exports.lacksBases());
  }

  private void recordBackup(BackupName name) {
    if (name.isComplete()) {
      status.setRestorableTime(name.windowStart());
    }
  }

  /** A backup that lacks an export cannot be restored, but the next one continues from it. */
  private void publishBackup(
      ClusterMap map, Head head, ExportPlan plan, ExportCollector.Result exports) {
    List<PartitionCut> partitions =
        PartitionCuts.fillGaps(exports.partitions(), head.manifest().getPartitionsList());
    LongSummaryStatistics bases =
        partitions.stream()
            .flatMap(partition -> partition.getBaseSequencesList().stream())
            .mapToLong(Long::longValue)
            .filter(sequence -> sequence > 0)
            .summaryStatistics();
    int missingSlotCount = Slots.COUNT - (int) bases.getCount();
    int unchainedSlotCount =
        partitions.stream().mapToInt(PartitionCut::getUnchainedSlotCount).sum();
    if (unchainedSlotCount > 0) {
      LOG.warn(
          "The changes of {} slots since the last backup are unknown, so they are copied in full",
          unchainedSlotCount);
    }
    boolean hasAllExports = exports.failure().isEmpty() && !exports.lacksBases();
    // Coordinators may lack different exports, and those manifests must not share a name.
    String id =
        hasAllExports
            ? plan.getExportId()
            : BackupName.createId(BackupName.parseSequence(head.nextId()), random.nextLong());
    var name =
        new BackupName(
            map.getClusterId(),
            id,
            plan.getWindowStart(),
            plan.getWindowEnd(),
            Math.min(bases.getMin(), BackupName.parseSequence(head.nextId())),
            missingSlotCount == 0 && exports.failure().isEmpty());
    Manifest manifest =
        Manifest.newBuilder()
            .setParentName(head.name())
            .setStateMachineVersion(map.getStateMachineVersion())
            .setSettings(map.getSettings())
            .setBuilds(SourceBuilds.newBuilder().addAllBuilds(plan.getBuildsList()))
            .addAllPartitions(partitions)
            .setExportId(plan.getExportId())
            .setForkId(map.getForkId())
            .putAllForkTokens(ForkTokens.mergeTokens(head.manifest(), map))
            .build();
    // A write that fails may have had its effect, so the attempt's objects must then stay.
    environment.execute(
        () -> {
          // Nodes drop their results once another coordinator has published them.
          if (!hasAllExports && hasManifestSince(name)) {
            return false;
          }
          repository.writeManifest(name, manifest);
          return true;
        },
        isWritten -> {
          if (!isWritten) {
            isBusy = false;
            return;
          }
          recordBackup(name);
          status.setMissingSlotCount(missingSlotCount).clearTrimPositions();
          // Those of the parent, which an earlier coordinator may still give another child.
          head.manifest()
              .getPartitionsList()
              .forEach(part -> status.putTrimPositions(part.getFirstSlot(), part.getPosition()));
          if (exports.failure().isEmpty()) {
            retryDelayNanos = FIRST_RETRY_DELAY_NANOS;
            // The cut of an earlier attempt may be old.
            if (!name.isComplete() || !plan.getExportId().equals(head.nextId())) {
              dueNanos = environment.loop().getNanoTime();
            }
            endAttempt(map, maintenanceFailure);
            maintainLocation(map, /* verifiesChain= */ true);
          } else {
            fail(map, exports.failure());
          }
        },
        failure -> fail(map, BackupEnvironment.describeFailure(failure)));
  }

  private boolean hasManifestSince(BackupName name) throws IOException {
    return repository.listManifests(name.clusterId()).stream()
        .anyMatch(other -> other.getSequence() >= name.getSequence());
  }

  private void maintainLocation(ClusterMap map, boolean verifiesChain) {
    if (isMaintaining) {
      return;
    }
    isMaintaining = true;
    environment.execute(
        () -> {
          ManifestListing listing = repository.readListing(map.getClusterId());
          Manifest newest = findParent(listing, map);
          repository.clearResolvedDamage(map.getClusterId(), listing);
          repository.pruneBackups(
              map.getClusterId(),
              environment.settings().retention(),
              environment.settings().interval());
          if (verifiesChain && newest != null) {
            verifier.verifyNextPart(listing.getNames().getLast(), newest);
          }
          return "";
        },
        this::endMaintenance,
        failure -> {
          String cause = BackupEnvironment.describeFailure(failure);
          if (failure instanceof DamagedBackupException) {
            LOG.error(
                "{}. The backups that need it are unlisted until it is intact, and the next one copies everything",
                cause);
            long nowNanos = environment.loop().getNanoTime();
            dueNanos = nowNanos + Math.min(dueNanos - nowNanos, MAX_RETRY_DELAY_NANOS);
          }
          endMaintenance("Pruning or verification: " + cause);
          if (status.getFailure().isEmpty()) {
            publishStatus(map, maintenanceFailure);
          }
        });
  }

  private void endMaintenance(String failure) {
    isMaintaining = false;
    maintenanceFailure = failure;
  }

  private void fail(ClusterMap map, String failure) {
    dueNanos =
        environment.loop().getNanoTime()
            + Math.min(retryDelayNanos, environment.settings().interval().toNanos());
    retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
    endAttempt(map, failure);
    // A location that is full accepts no backup until it has been pruned.
    maintainLocation(map, /* verifiesChain= */ false);
  }

  private void endAttempt(ClusterMap map, String failure) {
    if (!failure.isEmpty() && !failure.equals(status.getFailure())) {
      LOG.warn("A backup has failed and will be repeated. {}", failure);
    }
    isBusy = false;
    attempt = null;
    collector = null;
    publishStatus(map, failure);
  }

  private void publishStatus(ClusterMap map, String failure) {
    BackupStatus common = status.setFailure(failure).clone().clearTrimPositions().build();
    Map<Integer, Map<Integer, Long>> positionsByNodeId =
        TrimPositions.divideByNode(status.getTrimPositionsMap(), map);
    for (NodeInfo node : map.getNodesList()) {
      Map<Integer, Long> positions = positionsByNodeId.getOrDefault(node.getId(), Map.of());
      sender.accept(
          node.getId(),
          BackupMessage.newBuilder()
              .setStatus(common.toBuilder().putAllTrimPositions(positions))
              .build());
    }
  }
}
