package dev.mailrun.cluster.map;

import dev.mailrun.cluster.wire.MapDelta;
import dev.mailrun.cluster.wire.MapUpdate;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Computes and applies the difference between two versions of the map. */
public final class MapDeltas {
  private MapDeltas() {}

  public static MapDelta computeDelta(ClusterMap base, ClusterMap next) {
    MapDelta.Builder delta =
        MapDelta.newBuilder()
            .setBaseVersion(base.getVersion())
            .setHeader(next.toBuilder().clearNodes().clearPartitions());
    compareItems(
        base.getNodesList(),
        next.getNodesList(),
        NodeInfo::getId,
        delta::addChangedNodes,
        delta::addRemovedNodeIds);
    compareItems(
        base.getPartitionsList(),
        next.getPartitionsList(),
        PartitionInfo::getId,
        delta::addChangedPartitions,
        delta::addRemovedPartitionIds);
    return delta.build();
  }

  /** Returns {@code base} itself if {@code update} is older or does not continue from it. */
  public static ClusterMap applyUpdate(ClusterMap base, MapUpdate update) {
    ClusterMap map = update.getMap().getVersion() > base.getVersion() ? update.getMap() : base;
    for (MapDelta delta : update.getDeltasList()) {
      if (delta.getBaseVersion() == map.getVersion()) {
        map = applyDelta(map, delta);
      }
    }
    return map;
  }

  private static ClusterMap applyDelta(ClusterMap base, MapDelta delta) {
    Map<Integer, NodeInfo> nodes = indexById(base.getNodesList(), NodeInfo::getId);
    delta.getRemovedNodeIdsList().forEach(nodes::remove);
    nodes.putAll(indexById(delta.getChangedNodesList(), NodeInfo::getId));
    Map<Integer, PartitionInfo> partitions =
        indexById(base.getPartitionsList(), PartitionInfo::getId);
    delta.getRemovedPartitionIdsList().forEach(partitions::remove);
    partitions.putAll(indexById(delta.getChangedPartitionsList(), PartitionInfo::getId));
    return delta.getHeader().toBuilder()
        .addAllNodes(nodes.values())
        .addAllPartitions(
            partitions.values().stream()
                .sorted(Comparator.comparingInt(PartitionInfo::getFirstSlot))
                .toList())
        .build();
  }

  private static <T> void compareItems(
      List<T> baseItems,
      List<T> nextItems,
      ToIntFunction<T> getId,
      Consumer<T> onChanged,
      Consumer<Integer> onRemoved) {
    Map<Integer, T> unmatched = indexById(baseItems, getId);
    for (T item : nextItems) {
      if (!item.equals(unmatched.remove(getId.applyAsInt(item)))) {
        onChanged.accept(item);
      }
    }
    unmatched.keySet().forEach(onRemoved);
  }

  private static <T> Map<Integer, T> indexById(List<T> items, ToIntFunction<T> getId) {
    Map<Integer, T> itemsById = new TreeMap<>();
    items.forEach(item -> itemsById.put(getId.applyAsInt(item), item));
    return itemsById;
  }
}
