package dev.mailrun.server.backup;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.backup.format.PartitionCut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Completes the partitions of a manifest in which the exports of some nodes are missing. */
final class PartitionCuts {
  private static final List<Long> ZEROS = Collections.nCopies(Slots.COUNT, 0L);
  private static final PartitionCut UNEXPORTED =
      PartitionCut.newBuilder()
          .setEndSlot(Slots.COUNT)
          .addAllBaseSequences(ZEROS)
          .addAllBaseWeights(ZEROS)
          .addAllIncrementWeights(ZEROS)
          .build();

  private PartitionCuts() {}

  /**
   * Returns {@code exported} in the order of slots, with the other slots as they are in {@code
   * previous}. The next backup continues each slot from its own position.
   */
  static List<PartitionCut> fillGaps(List<PartitionCut> exported, List<PartitionCut> previous) {
    List<PartitionCut> sources = previous.isEmpty() ? List.of(UNEXPORTED) : previous;
    List<PartitionCut> cuts = new ArrayList<>();
    int nextSlot = 0;
    for (PartitionCut cut :
        exported.stream().sorted(Comparator.comparingInt(PartitionCut::getFirstSlot)).toList()) {
      addSlots(sources, nextSlot, cut.getFirstSlot(), cuts);
      cuts.add(cut);
      nextSlot = cut.getEndSlot();
    }
    addSlots(sources, nextSlot, Slots.COUNT, cuts);
    return cuts;
  }

  private static void addSlots(
      List<PartitionCut> sources, int firstSlot, int endSlot, List<PartitionCut> cuts) {
    if (firstSlot < endSlot) {
      var gap = new SlotRange(firstSlot, endSlot);
      sources.stream()
          .filter(source -> gap.overlaps(PartitionExport.getSlots(source)))
          .forEach(source -> cuts.add(restrictCut(source, gap)));
    }
  }

  private static PartitionCut restrictCut(PartitionCut source, SlotRange slots) {
    int start = Math.max(slots.firstSlot(), source.getFirstSlot()) - source.getFirstSlot();
    int end = Math.min(slots.endSlot(), source.getEndSlot()) - source.getFirstSlot();
    return PartitionCut.newBuilder()
        .setFirstSlot(source.getFirstSlot() + start)
        .setEndSlot(source.getFirstSlot() + end)
        .setMetadata(source.getMetadata())
        .setPosition(source.getPosition())
        .addAllBaseSequences(source.getBaseSequencesList().subList(start, end))
        .addAllBaseWeights(source.getBaseWeightsList().subList(start, end))
        .addAllIncrementWeights(source.getIncrementWeightsList().subList(start, end))
        .build();
  }
}
