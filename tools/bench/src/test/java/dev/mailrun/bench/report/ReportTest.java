package dev.mailrun.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  @TempDir Path directory;

  private static Summary summarize(Timeline timeline, int warmupSeconds) {
    var summary = new Summary();
    timeline.addTotals(summary, "", warmupSeconds, Integer.MAX_VALUE);
    timeline.addSeries(summary, warmupSeconds);
    return summary;
  }

  private static String formatJson(Summary summary) {
    var text = new StringWriter();
    new Report(summary).printJson(new PrintWriter(text));
    return text.toString();
  }

  private Path writeShard(int sendCount, long latencyMicros, int wrongAnswerCount)
      throws IOException {
    var timeline = new Timeline(1);
    for (int index = 0; index < sendCount; index++) {
      timeline.recordAck(0, false, latencyMicros);
    }
    Summary summary = summarize(timeline, 0);
    summary.addCount("check.wrongAnswers", wrongAnswerCount);
    return Files.writeString(directory.resolve(sendCount + ".json"), formatJson(summary));
  }

  @Test
  void mergesHistogramsInsteadOfAveragingPercentiles() throws IOException {
    Summary merged =
        Report.mergeFiles(List.of(writeShard(995, 1_000, 0), writeShard(5, 900_000, 2)));
    JsonNode report = new ObjectMapper().readTree(formatJson(merged));
    assertThat(report.at("/sends/ackedPerSecond").asLong()).isEqualTo(1_000);
    assertThat(report.at("/sends.ackMs/p99").asDouble()).isCloseTo(1, withinPercentage(1));
    assertThat(report.at("/sends.ackMs/p99.9").asDouble()).isCloseTo(900, withinPercentage(1));
    assertThat(report.at("/check/wrongAnswers").asLong()).isEqualTo(2);
  }

  @Test
  void reportsEachPartSeparatelyAndCpuForTheFirst() throws IOException {
    var timeline = new Timeline(4);
    timeline.recordAck(1, false, 1_000);
    for (int index = 0; index < 6; index++) {
      timeline.recordAck(2 + index % 2, false, 90_000);
    }
    Summary summary = summarize(timeline, 1);
    timeline.addParts(summary, 1, List.of(2, 4));
    summary.addMaximum("cpu.servers", 500_000);
    JsonNode report = new ObjectMapper().readTree(formatJson(summary));
    assertThat(report.at("/part1.ackMs/max").asDouble()).isCloseTo(1, withinPercentage(1));
    assertThat(report.at("/part2/ackedPerSecond").asLong()).isEqualTo(3);
    assertThat(report.at("/cpu.servers/microsPerSend").asLong()).isEqualTo(500_000);
    assertThat(report.at("/cpu.servers/cores").asDouble()).isEqualTo(0.5);
  }

  @Test
  void namesThePartsOfAFaultAfterAMerge() throws IOException {
    var timeline = new Timeline(4);
    timeline.recordAck(1, false, 900_000);
    timeline.recordAck(3, false, 2_000);
    Summary summary = summarize(timeline, 0);
    timeline.addParts(summary, 0, List.of(1, 2, 3, 4));
    summary.addMaximum(Summary.FAULT_SECONDS, 2);
    Path file = Files.writeString(directory.resolve("shard.json"), formatJson(summary));

    JsonNode report = new ObjectMapper().readTree(formatJson(Report.mergeFiles(List.of(file))));
    assertThat(report.at("/failover.ackMs/max").asDouble()).isCloseTo(900, withinPercentage(1));
    assertThat(report.at("/afterFault.ackMs/max").asDouble()).isCloseTo(2, withinPercentage(1));
  }

  @Test
  void carriesBacklogButNoLatencyOutOfTheWarmup() {
    var timeline = new Timeline(4);
    timeline.recordHandling(500_000, 2_500_000);
    timeline.recordHandling(1_100_000, 1_200_000);
    timeline.recordHandling(3_900_000, 9_000_000);
    Summary summary = summarize(timeline, 1);
    assertThat(summary.exportData().seconds())
        .extracting(Summary.Second::backlog)
        .containsExactly(1L, 0L, 1L);
    assertThat(summary.getHistogram("sendToHandler").getTotalCount()).isEqualTo(2);
  }
}
