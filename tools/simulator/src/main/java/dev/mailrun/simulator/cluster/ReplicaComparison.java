package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.ReplicaStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the stores of an idle cluster. Clients see a follower's state only if it later leads, so
 * the history alone would miss most divergence.
 */
public final class ReplicaComparison {
  private ReplicaComparison() {}

  /** Returns whether all replicas with equal slots hold the same keys and values. */
  public static boolean haveConverged(List<SimulatedNode> nodes) {
    Map<SlotRange, List<ByteBuffer>> contentsBySlots = new HashMap<>();
    for (SimulatedNode node : nodes) {
      for (ReplicaStatus replica : node.listReplicas()) {
        List<ByteBuffer> contents = readContents(node.getStore(), replica.slots());
        if (!contentsBySlots.computeIfAbsent(replica.slots(), _ -> contents).equals(contents)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether the stores hold no key of any run, in any table. */
  public static boolean hasNoRunKeys(List<SimulatedNode> nodes) {
    return nodes.stream()
        .allMatch(
            node ->
                node.listReplicas().stream()
                    .map(ReplicaStatus::slots)
                    .filter(slots -> slots.endSlot() <= Slots.COUNT)
                    .allMatch(slots -> readContents(node.getStore(), slots).isEmpty()));
  }

  private static List<ByteBuffer> readContents(KeyValueReader store, SlotRange slots) {
    List<ByteBuffer> contents = new ArrayList<>();
    for (Table table : Table.values()) {
      if (table == Table.REPLICAS || table == Table.BACKUP_CHANGES) {
        continue;
      }
      try (KeyValueReader.Cursor cursor =
          store.openCursor(table, Slots.encodeKeyPrefix(slots.endSlot()))) {
        for (boolean found = cursor.seek(Slots.encodeKeyPrefix(slots.firstSlot()));
            found;
            found = cursor.next()) {
          contents.add(ByteBuffer.wrap(cursor.getKey()));
          contents.add(ByteBuffer.wrap(cursor.getValue()));
        }
      }
    }
    return contents;
  }
}
