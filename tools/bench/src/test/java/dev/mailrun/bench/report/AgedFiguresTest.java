package dev.mailrun.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgedFiguresTest {
  /** A cluster that meets each condition exactly. */
  private static final Map<String, Long> AGED =
      Map.of(
          "aged.closedRuns", 50_000_000L,
          "setup.liveRuns", 5_000_000L,
          "aged.liveRunBytes", 800L,
          "nodes.memoryLimitBytes", 1_000_000_000L,
          "aged.closingsPerHour", 360_000L,
          "seconds", 60L,
          "aged.duePurges", 12_000L,
          "aged.sampledPurges", 100L,
          "aged.donePurges", 97L,
          "check.closedRuns", 1L);

  @ParameterizedTest
  @CsvSource({
    "seconds, 60, ''",
    "aged.closedRuns, 49999999, tenClosedPerLive fiftyMillionClosed all",
    "aged.nodeSlots, 16383, fiftyMillionClosed memoryLimit all",
    "setup.liveRuns, 5000001, tenClosedPerLive all",
    "aged.liveRunBytes, 799, memoryLimit all",
    "nodes.memoryLimitBytes, 0, memoryLimit all",
    "aged.donePurges, 96, retentionKeepsUp all",
    "aged.duePurges, 11000, retentionKeepsUp all",
    "check.wrongAnswers, 1, defaultRetention all"
  })
  void namesTheConditionsThatAChangeViolates(String name, long value, String expected) {
    var values = new HashMap<>(AGED);
    values.put("aged.nodeSlots", 16_384L);
    values.put(name, value);
    var summary = new Summary();
    values.forEach(summary::addCount);
    values.forEach(summary::addMaximum);
    ObjectNode figures = new ObjectMapper().createObjectNode();

    AgedFigures.addRows(summary, figures);

    List<String> violated =
        figures
            .get("aged.conditions")
            .propertyStream()
            .filter(condition -> !condition.getValue().asBoolean())
            .map(Map.Entry::getKey)
            .toList();
    assertThat(String.join(" ", violated)).isEqualTo(expected);
  }
}
