package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.DueIndex;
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
      EnumSet.of(Table.TIMERS, Table.RUNNABLE, Table.PARKED, Table.OUTBOX, Table.RETENTION);
  private static final List<String> ZERO_GAUGES =
      List.of(
          "mailrun.read.reserved.bytes",
          "mailrun.requests.admitted",
          "mailrun.long.polls",
          "mailrun.runs.pinned",
          "mailrun.tasks.assigned");

  /** Beyond the spare ones: partly released, partly written, being filled, and the metadata. */
  private static final int EXTRA_SEGMENT_COUNT = 4;

  private IdleCheck() {}

  /**
   * Describes everything that keeps {@code nodes} from being idle at {@code nowMillis}.
   *
   * @param oversizedBytes the size of the payloads that exceed a segment, which grows to hold them
   */
  public static List<String> listFindings(
      List<SimulatedNode> nodes, long nowMillis, long oversizedBytes) {
    List<String> findings = new ArrayList<>();
    List<Integer> runningNodeIds =
        nodes.stream().filter(SimulatedNode::isInMap).map(SimulatedNode::getLastNodeId).toList();
    for (SimulatedNode node : nodes) {
      if (node.isInMap()) {
        checkGauges(node, findings);
        checkLogSize(node, runningNodeIds, oversizedBytes, findings);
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
      SimulatedNode node,
      List<Integer> runningNodeIds,
      long oversizedBytes,
      List<String> findings) {
    ReplicationSettings.Log log = node.getConfig().replication().log();
    long segmentCount = (long) log.files().maxSpareSegments() + EXTRA_SEGMENT_COUNT;
    // A leader keeps more for a voter that may return.
    boolean hasAbsentVoter =
        node.listReplicas().stream()
            .flatMap(replica -> replica.followers().stream())
            .anyMatch(follower -> !runningNodeIds.contains(follower.nodeId()));
    long retainedBytes = hasAbsentVoter ? log.maxRetainedBytes() : log.retainedBytes();
    // One large batch can outgrow a segment, which stays until its last byte may be released.
    long oldestExcessBytes =
        Math.max(node.getStorage().getOldestWalSegmentBytes() - log.files().segmentBytes(), 0);
    long maxBytes =
        oldestExcessBytes
            + node.getStorage().getUnusedWalBytes()
            + retainedBytes
            + log.flushIntervalBytes()
            + segmentCount * log.files().segmentBytes()
            + oversizedBytes;
    long usedBytes = node.getStorage().getUsedBytes() - node.getStorage().getRecordLogBytes();
    if (usedBytes > maxBytes) {
      findings.add(node + " has " + usedBytes + " bytes of files; expected at most " + maxBytes);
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
