package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.replication.ReplicationSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Finds what a node must not have once all runs have closed: due work, and resources in use. */
public final class IdleCheck {
  private static final Set<Table> DUE_INDEXES =
      EnumSet.of(
          Table.TIMERS,
          Table.RUNNABLE,
          Table.PARKED,
          Table.OUTBOX,
          Table.RETENTION,
          Table.KEYS,
          Table.LIMITED);
  private static final List<String> ZERO_GAUGES =
      List.of(
          "mailrun.read.reserved.bytes",
          "mailrun.requests.admitted",
          "mailrun.long.polls",
          "mailrun.runs.pinned",
          "mailrun.tasks.memory.bytes",
          "mailrun.tasks.assigned");

  /** The log for an absent voter follows the replicas' size, up to this multiple of its minimum. */
  private static final int MAX_VOTER_LOG_FACTOR = 8;

  private IdleCheck() {}

  /** Describes everything that keeps {@code nodes} from being idle at {@code nowMillis}. */
  public static List<String> listFindings(List<SimulatedNode> nodes, long nowMillis) {
    List<String> findings = new ArrayList<>();
    List<Integer> runningNodeIds =
        nodes.stream().filter(SimulatedNode::isInMap).map(SimulatedNode::getLastNodeId).toList();
    for (SimulatedNode node : nodes) {
      if (node.isInMap()) {
        checkGauges(node, findings);
        checkLogSize(node, runningNodeIds, findings);
        checkKeys(node, nowMillis, findings);
      }
    }
    return findings;
  }

  private static void checkGauges(SimulatedNode node, List<String> findings) {
    for (String name : ZERO_GAUGES) {
      if (node.readGauge(name) != 0) {
        findings.add(node + " has " + name + " " + node.readGauge(name));
      }
    }
  }

  private static void checkLogSize(
      SimulatedNode node, List<Integer> runningNodeIds, List<String> findings) {
    ReplicationSettings.Log log = node.getConfig().replication().log();
    // Leaders and followers keep more for a voter that may return.
    boolean hasAbsentVoter =
        node.listReplicas().stream()
            .anyMatch(replica -> !runningNodeIds.containsAll(replica.voters()));
    long replicaBytes = node.listReplicas().stream().mapToLong(ReplicaStatus::sizeBytes).sum();
    long maxVoterBytes =
        Math.clamp(
            replicaBytes, log.maxRetainedBytes(), MAX_VOTER_LOG_FACTOR * log.maxRetainedBytes());
    long retainedBytes = hasAbsentVoter ? maxVoterBytes : log.retainedBytes();
    long segmentBytes = log.files().segmentBytes();
    List<Long> positions = node.getStorage().listSegmentPositions();
    // One batch can outgrow the oldest segment, which stays until its last byte may be released.
    long startPosition =
        Math.max(positions.getFirst(), positions.size() < 2 ? 0 : positions.get(1) - segmentBytes);
    long sealedBytes = positions.getLast() - startPosition;
    if (sealedBytes > retainedBytes + log.flushIntervalBytes() + segmentBytes) {
      findings.add(node + " has " + sealedBytes + " log bytes in sealed segments");
    }
    // Beyond the ready spare segments: one that was being filled, and the metadata.
    long otherBytes = node.getStorage().getSpareAndMetadataBytes();
    if (otherBytes > (log.files().maxSpareSegments() + 2) * segmentBytes) {
      findings.add(node + " has " + otherBytes + " bytes of spare segments and metadata");
    }
  }

  private static void checkKeys(SimulatedNode node, long nowMillis, List<String> findings) {
    List<SlotRange> ownSlots = node.listReplicas().stream().map(ReplicaStatus::slots).toList();
    for (Table table : EnumSet.complementOf(EnumSet.of(Table.REPLICAS))) {
      try (KeyValueReader.Cursor cursor =
          node.getStore().openCursor(table, Slots.encodeKeyPrefix(Slots.COUNT))) {
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
          int slot = ByteBuffer.wrap(cursor.getKey()).getShort();
          if (ownSlots.stream().noneMatch(slots -> slots.contains(slot))) {
            findings.add(node + " has a key of slot " + slot + " in " + table + " but no replica");
          } else if (DUE_INDEXES.contains(table)
              && DueIndex.decodeKey(cursor.getKey()).dueTime() <= nowMillis) {
            findings.add(
                node + " has the due " + DueIndex.decodeKey(cursor.getKey()) + " in " + table);
          }
        }
      }
    }
  }
}
