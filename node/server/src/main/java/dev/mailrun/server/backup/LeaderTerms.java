package dev.mailrun.server.backup;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.backup.format.LeaderTerm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** The terms that the nodes have reported in one step of a cut. */
final class LeaderTerms {
  /** The node that has passed the step in the latest term of a partition. */
  record Leader(int nodeId, LeaderTerm term) {}

  private record HeldTerm(SlotRange slots, long term) {}

  private final Map<Integer, Leader> leadersByFirstSlot = new HashMap<>();
  private final Set<HeldTerm> heldTerms = new HashSet<>();

  static SlotRange getSlots(LeaderTerm term) {
    return new SlotRange(term.getFirstSlot(), term.getEndSlot());
  }

  void addTerms(int nodeId, List<LeaderTerm> terms) {
    for (LeaderTerm term : terms) {
      heldTerms.add(new HeldTerm(getSlots(term), term.getTerm()));
      if (term.getHasPassed()) {
        leadersByFirstSlot.merge(
            term.getFirstSlot(),
            new Leader(nodeId, term),
            (known, added) -> known.term().getTerm() > term.getTerm() ? known : added);
      }
    }
  }

  /** Returns the leaders of consecutive partitions from slot 0, up to the first without one. */
  List<Leader> listLeaders() {
    List<Leader> leaders = new ArrayList<>();
    for (Leader leader = leadersByFirstSlot.get(0);
        leader != null;
        leader = leadersByFirstSlot.get(leader.term().getEndSlot())) {
      leaders.add(leader);
    }
    return leaders;
  }

  /** Returns the first slot without a leader, or -1. */
  int findUncoveredSlot() {
    List<Leader> leaders = listLeaders();
    int endSlot = leaders.isEmpty() ? 0 : leaders.getLast().term().getEndSlot();
    return endSlot == Slots.COUNT ? -1 : endSlot;
  }

  /**
   * Returns the first slot of a partition of {@code earlier} that has split since, or that has had
   * a term since which no node has reported here. Otherwise it returns -1.
   */
  int findUnreportedSlot(LeaderTerms earlier) {
    for (Leader first : earlier.listLeaders()) {
      SlotRange slots = getSlots(first.term());
      Leader last = leadersByFirstSlot.get(slots.firstSlot());
      if (last == null
          || !getSlots(last.term()).equals(slots)
          || !LongStream.rangeClosed(first.term().getTerm(), last.term().getTerm())
              .allMatch(term -> heldTerms.contains(new HeldTerm(slots, term)))) {
        return slots.firstSlot();
      }
    }
    return -1;
  }
}
