package dev.mailrun.verification.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TimelineTest {
  /** The tens of each number are a time, and its units a bound. */
  @Property
  void returnsHighestEarlierBound(
      @ForAll List<@IntRange(max = 99) Integer> facts, @ForAll @IntRange(max = 10) int time) {
    var timeline = new Timeline();
    facts.forEach(fact -> timeline.addBound(fact / 10, fact % 10));

    int expected =
        facts.stream().filter(fact -> fact / 10 < time).mapToInt(fact -> fact % 10).max().orElse(0);
    assertThat(timeline.getBoundBefore(time)).isEqualTo(expected);
  }
}
