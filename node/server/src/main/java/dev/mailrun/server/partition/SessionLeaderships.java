package dev.mailrun.server.partition;

import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.server.backup.format.LeaderTerm;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The leaderships that a node has had during the cut of a continuous backup, and their progress
 * through its steps. Each call also finds those that have begun since the last one.
 */
public final class SessionLeaderships {
  private static final class Progress {
    final Set<Leadership> pending = new HashSet<>();
    final Set<Leadership> passed = new HashSet<>();
  }

  private final Partitions partitions;
  private final Map<Leadership, SlotRange> slotsByLeadership = new LinkedHashMap<>();
  private final Progress checkpoints = new Progress();
  private final Progress confirmations = new Progress();
  private final List<SourceBuild> builds = new ArrayList<>();

  public SessionLeaderships(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Returns the terms, of which the present ones have passed. */
  public List<LeaderTerm> listPresentTerms() {
    return listTerms(new HashSet<>(findLeaderships()));
  }

  /**
   * Returns the terms, of which those have passed whose entries were in the store at some time
   * after the first call and after the answers to all admitted deliveries.
   *
   * @param onSettled runs once all present leaderships have passed
   */
  public List<LeaderTerm> pollCheckpoints(Runnable onSettled) {
    return pollLeaderships(checkpoints, this::awaitCheckpoint, onSettled);
  }

  /** Like {@link #pollCheckpoints}, for terms that were the latest after the first call. */
  public List<LeaderTerm> pollConfirmations(Runnable onSettled) {
    return pollLeaderships(confirmations, this::confirmLeadership, onSettled);
  }

  /** Returns a lower bound of true time that the log times of the leaderships do not exceed. */
  public long getTime() {
    return slotsByLeadership.keySet().stream()
        .mapToLong(Leadership::getClusterTime)
        .max()
        .orElse(0);
  }

  /** Returns the builds that the confirmed partitions have logged. */
  public List<SourceBuild> getBuilds() {
    return builds;
  }

  private void awaitCheckpoint(Leadership leadership, Consumer<Boolean> onDone) {
    // The gate drains in the middle of applying an entry.
    partitions
        .getDeliveryGate()
        .afterDrain(
            () ->
                partitions
                    .getContext()
                    .loop()
                    .execute(() -> leadership.getReader().awaitCheckpoint(onDone)));
  }

  private void confirmLeadership(Leadership leadership, Consumer<Boolean> onDone) {
    leadership
        .getReader()
        .confirmLeadership(
            isConfirmed -> {
              if (isConfirmed) {
                LastBuilds.streamCandidates(leadership.getEngine().getBuilds())
                    .forEach(builds::add);
              }
              onDone.accept(isConfirmed);
            });
  }

  private List<LeaderTerm> pollLeaderships(
      Progress progress, BiConsumer<Leadership, Consumer<Boolean>> check, Runnable onSettled) {
    List<Leadership> unchecked = new ArrayList<>(findLeaderships());
    unchecked.removeIf(each -> progress.passed.contains(each) || !progress.pending.add(each));
    for (Leadership leadership : unchecked) {
      check.accept(
          leadership,
          hasPassed -> {
            progress.pending.remove(leadership);
            // A failed check is repeated by the next poll, and not at once.
            if (hasPassed
                && progress.passed.add(leadership)
                && progress.passed.containsAll(partitions.getLeaderships())) {
              partitions.getContext().loop().execute(onSettled);
            }
          });
    }
    return listTerms(progress.passed);
  }

  private List<Leadership> findLeaderships() {
    List<Leadership> present = partitions.getLeaderships();
    present.forEach(each -> slotsByLeadership.putIfAbsent(each, each.getReplica().getSlots()));
    return present;
  }

  private List<LeaderTerm> listTerms(Set<Leadership> passed) {
    List<LeaderTerm> terms = new ArrayList<>();
    slotsByLeadership.forEach(
        (leadership, slots) ->
            terms.add(
                LeaderTerm.newBuilder()
                    .setFirstSlot(slots.firstSlot())
                    .setEndSlot(slots.endSlot())
                    .setTerm(leadership.getTerm())
                    .setHasPassed(passed.contains(leadership))
                    .build()));
    return terms;
  }
}
