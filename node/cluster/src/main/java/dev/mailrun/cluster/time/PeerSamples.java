package dev.mailrun.cluster.time;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The latest sample of each of a bounded number of peers, and the choice of those peers. */
final class PeerSamples {
  private final ClockSettings settings;
  private final Map<Integer, PeerSample> samplesByNodeId = new TreeMap<>();
  private List<Integer> candidates = List.of();
  private List<Integer> lastResponders = List.of();
  private int nextCandidateIndex;
  private int targetCount;

  PeerSamples(int selfNodeId, ClockSettings settings) {
    this.settings = settings;
    this.nextCandidateIndex = selfNodeId;
  }

  /** Expires old samples, and returns the peers that answer, topped up with others in rotation. */
  List<Integer> selectTargets(List<Integer> peerIds, long now) {
    candidates = peerIds;
    samplesByNodeId.keySet().retainAll(candidates);
    samplesByNodeId
        .values()
        .removeIf(sample -> now - sample.receiveTime() > settings.getSampleLifetimeNanos());
    targetCount = Math.min(candidates.size(), settings.maxSampledPeers());
    List<Integer> targets = new ArrayList<>(samplesByNodeId.keySet());
    lastResponders.stream().filter(candidates::contains).forEach(id -> addTarget(targets, id));
    lastResponders = List.of();
    for (int i = 0; i < candidates.size() && targets.size() < targetCount; i++) {
      nextCandidateIndex = Math.floorMod(nextCandidateIndex + 1, candidates.size());
      addTarget(targets, candidates.get(nextCandidateIndex));
    }
    return targets;
  }

  /** Returns whether every target has answered. */
  boolean isComplete() {
    return samplesByNodeId.size() >= targetCount;
  }

  Collection<PeerSample> getAll() {
    return samplesByNodeId.values();
  }

  void forEach(BiConsumer<Integer, PeerSample> action) {
    samplesByNodeId.forEach(action);
  }

  @Nullable PeerSample get(int nodeId) {
    return samplesByNodeId.get(nodeId);
  }

  void add(int nodeId, PeerSample sample) {
    if (samplesByNodeId.containsKey(nodeId) || (!isComplete() && candidates.contains(nodeId))) {
      samplesByNodeId.merge(nodeId, sample, (previous, latest) -> latest.narrow(previous));
    }
  }

  /** Discards the samples. Their peers, which are connected, are the next targets. */
  void clear() {
    lastResponders = List.copyOf(samplesByNodeId.keySet());
    samplesByNodeId.clear();
  }

  private void addTarget(List<Integer> targets, int nodeId) {
    if (targets.size() < targetCount && !targets.contains(nodeId)) {
      targets.add(nodeId);
    }
  }
}
