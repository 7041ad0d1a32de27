package dev.mailrun.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Slots;
import dev.mailrun.server.backup.format.LeaderTerm;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderTermsTest {
  private final LeaderTerms opened = new LeaderTerms();
  private final LeaderTerms confirmed = new LeaderTerms();

  @BeforeEach
  void openCut() {
    opened.addTerms(1, List.of(createTerm(0, Slots.COUNT, 5, true)));
    confirmed.addTerms(1, List.of(createTerm(0, Slots.COUNT, 5, false)));
  }

  @Test
  void cutHoldsOnlyOnceEveryTermSinceItsStartIsReported() {
    assertThat(confirmed.findUncoveredSlot()).isZero();
    confirmed.addTerms(3, List.of(createTerm(0, Slots.COUNT, 7, true)));
    assertThat(confirmed.findUncoveredSlot()).isEqualTo(-1);
    assertThat(confirmed.findUnreportedSlot(opened)).isZero();

    confirmed.addTerms(2, List.of(createTerm(0, Slots.COUNT, 6, false)));

    assertThat(confirmed.findUnreportedSlot(opened)).isEqualTo(-1);
  }

  @Test
  void splitFailsTheCut() {
    confirmed.addTerms(1, List.of(createTerm(0, 8, 5, true), createTerm(8, Slots.COUNT, 1, true)));

    assertThat(confirmed.findUncoveredSlot()).isEqualTo(-1);
    assertThat(confirmed.findUnreportedSlot(opened)).isZero();
  }

  private static LeaderTerm createTerm(int firstSlot, int endSlot, long term, boolean hasPassed) {
    return LeaderTerm.newBuilder()
        .setFirstSlot(firstSlot)
        .setEndSlot(endSlot)
        .setTerm(term)
        .setHasPassed(hasPassed)
        .build();
  }
}
