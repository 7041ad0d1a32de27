package dev.mailrun.cluster.map;

import dev.mailrun.cluster.wire.MapDelta;
import dev.mailrun.cluster.wire.MapUpdate;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.MapLineages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** A node's newest map, and the last deltas that led to it. Its version never decreases. */
public final class MapHistory {
  private static final int MAX_DELTAS = 128;

  private final Deque<MapDelta> deltas = new ArrayDeque<>();
  private final List<Consumer<Topology>> listeners = new ArrayList<>();
  private Topology topology;

  public MapHistory(Topology topology) {
    this.topology = topology;
  }

  public Topology getTopology() {
    return topology;
  }

  public long getVersion() {
    return topology.getVersion();
  }

  public void addListener(Consumer<Topology> listener) {
    listeners.add(listener);
  }

  public void apply(MapUpdate update) {
    ClusterMap map = MapDeltas.applyUpdate(topology.getMap(), update);
    // A connection can be older than the token that shows that its two maps have diverged.
    if (map.getVersion() == getVersion()
        || MapLineages.hasDiverged(topology.getMap(), MapLineages.getLineage(map))) {
      return;
    }
    // The controller's log in a forked directory may be ahead of the map that was forked.
    boolean predatesFork = !map.getClusterId().equals(topology.getMap().getClusterId());
    if (predatesFork) {
      map = MapForks.translateMap(map, topology.getMap());
    }
    if (update.hasMap() || predatesFork) {
      deltas.add(MapDeltas.computeDelta(topology.getMap(), map));
    } else {
      update.getDeltasList().stream()
          .filter(delta -> delta.getBaseVersion() >= getVersion())
          .forEach(deltas::add);
    }
    while (deltas.size() > MAX_DELTAS) {
      deltas.remove();
    }
    topology = new Topology(map);
    listeners.forEach(listener -> listener.accept(topology));
  }

  /** Returns the deltas from {@code baseVersion}, or the whole map if that is smaller or needed. */
  public MapUpdate createUpdate(long baseVersion) {
    List<MapDelta> missing =
        deltas.stream().dropWhile(delta -> delta.getBaseVersion() != baseVersion).toList();
    MapUpdate update = MapUpdate.newBuilder().addAllDeltas(missing).build();
    return missing.isEmpty() || update.getSerializedSize() > topology.getMap().getSerializedSize()
        ? MapUpdate.newBuilder().setMap(topology.getMap()).build()
        : update;
  }
}
