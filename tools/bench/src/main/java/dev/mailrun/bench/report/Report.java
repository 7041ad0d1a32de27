package dev.mailrun.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Derives the figures from a {@link Summary}. The text and the JSON form show the same ones. */
public final class Report {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String DATA_FIELD = "data";
  private static final List<String> FAULT_PART_ROWS =
      List.of("beforeFault", "failover", "duringFault", "afterFault");

  /** A group of threads that uses less has no row. */
  private static final long MIN_THREAD_NANOS_PER_SEND = 200;

  private final Summary summary;
  private final Summary.Data data;
  private final ObjectNode figures = MAPPER.createObjectNode();

  public Report(Summary summary) {
    this.summary = summary;
    this.data = summary.exportData();
    if (!data.seconds().isEmpty()) {
      addCounts("setup", "liveRuns", "startsPerSecond");
      addStream("", "sends");
      for (int index = 0; hasPart(index); index++) {
        String name = Summary.formatPartName(index);
        boolean hasFault = summary.getMaximum(Summary.FAULT_SECONDS) > 0;
        addStream(name + ".", hasFault ? FAULT_PART_ROWS.get(index) : name);
      }
      addBacklog();
      addResourceUsage();
      addStream("hot.", "hotRun");
      addLatency("busyRuns.sendToHandlerMs", "busy.sendToHandler");
      for (int index = 0; countStormWaits(index) > 0; index++) {
        addStorm(Summary.formatStormName(index), countStormWaits(index));
      }
      addLatency("timeouts.deadlineToRecordMs", "timeout.recorded");
      addLatency("timeouts.deadlineToHandlerMs", "timeout.handled");
      addLatency("unrelatedTimeouts.deadlineToCloseMs", "unrelated.closed");
      addLatency("steps.sendToResultMs", "steps.sendToResult");
      addBacklogRun();
      data.histograms().keySet().stream()
          .filter(name -> name.startsWith(Summary.FAN_OUT_PREFIX))
          .forEach(name -> addLatency(name, name));
      addClockOffset();
      AgedFigures.addRows(summary, figures);
    }
    addCounts("check", "runs", "events", "timeouts", "unchecked", "wrongAnswers");
    if (summary.getCount("check.closedRuns") > 0) {
      addCounts("check", "closedRuns");
    }
  }

  /** Merges files that hold the output of {@link #printJson}. */
  public static Summary mergeFiles(List<Path> files) throws IOException {
    var summary = new Summary();
    for (Path file : files) {
      JsonNode fileData = MAPPER.readTree(Files.readAllBytes(file)).path(DATA_FIELD);
      if (!fileData.isObject()) {
        throw new IOException(file + " is not the output of bench --json");
      }
      summary.mergeData(MAPPER.treeToValue(fileData, Summary.Data.class));
    }
    return summary;
  }

  public void printJson(PrintWriter output) {
    output.println(figures.deepCopy().<ObjectNode>set(DATA_FIELD, MAPPER.valueToTree(data)));
  }

  public void printText(PrintWriter output) {
    for (Map.Entry<String, JsonNode> row : figures.properties()) {
      output.printf("%-30s", row.getKey());
      row.getValue()
          .properties()
          .forEach(figure -> output.print("  " + figure.getKey() + " " + figure.getValue()));
      output.println();
    }
    data.findings().forEach(output::println);
  }

  private void addCounts(String row, String... names) {
    for (String name : names) {
      figures.withObjectProperty(row).put(name, summary.getCount(row + "." + name));
    }
  }

  private void addStream(String prefix, String row) {
    long ackedCount = summary.getHistogram(prefix + "ack").getTotalCount();
    long refusedCount = summary.getHistogram(prefix + "refusal").getTotalCount();
    long skippedCount = summary.getCount(prefix + "skipped");
    if (ackedCount + refusedCount + skippedCount == 0) {
      return;
    }
    ObjectNode counts =
        figures
            .putObject(row)
            .put("ackedPerSecond", ackedCount / summary.getMaximum(prefix + "seconds"))
            .put("acked", ackedCount)
            .put("duplicates", summary.getCount(prefix + "duplicates"))
            .put("refused", refusedCount)
            .put("skipped", skippedCount);
    if (prefix.isEmpty()) {
      counts.put("unknownAttempts", summary.getCount("unknownAttempts"));
      counts.put("queuedForConnection", summary.getCount("queuedForConnection"));
    }
    String refusalPrefix = prefix + Summary.REFUSAL_PREFIX;
    data.counts()
        .forEach(
            (name, count) -> {
              if (name.startsWith(refusalPrefix)) {
                String code = name.substring(refusalPrefix.length()).toLowerCase(Locale.ROOT);
                figures.withObjectProperty(row + ".refusals").put(code, count);
              }
            });
    addLatency(row + ".refusalMs", prefix + "refusal");
    addLatency(row + ".ackMs", prefix + "ack");
    addLatency(row + ".sendToHandlerMs", prefix + "sendToHandler");
  }

  private void addLatency(String row, String histogramName) {
    Histogram histogram = summary.getHistogram(histogramName);
    if (histogram.getTotalCount() > 0) {
      figures
          .putObject(row)
          .put("p50", round(histogram.getValueAtPercentile(50) / 1e3))
          .put("p99", round(histogram.getValueAtPercentile(99) / 1e3))
          .put("p99.9", round(histogram.getValueAtPercentile(99.9) / 1e3))
          .put("max", round(histogram.getMaxValue() / 1e3))
          .put("samples", histogram.getTotalCount());
    }
  }

  private void addBacklog() {
    List<Summary.Second> seconds = data.seconds();
    figures
        .putObject("handlerBacklog")
        .put("first", seconds.getFirst().backlog())
        .put("last", seconds.getLast().backlog())
        .put("max", seconds.stream().mapToLong(Summary.Second::backlog).max().orElse(0));
  }

  private void addResourceUsage() {
    String prefix = hasPart(0) ? Summary.formatPartName(0) + "." : "";
    long seconds = summary.getMaximum(prefix + "seconds");
    long ackedCount =
        summary.getHistogram(prefix + "ack").getTotalCount()
            + summary.getHistogram("hot.ack").getTotalCount() * seconds / data.seconds().size();
    for (String role : List.of("servers", "workers", "generator")) {
      // Every process sees all servers and workers, but only its own generator.
      long micros = summary.getMaximum("cpu." + role) + summary.getCount("cpu." + role);
      if (micros > 0 && ackedCount > 0) {
        figures
            .putObject("cpu." + role)
            .put("microsPerSend", round((double) micros / ackedCount))
            .put("cores", round(micros / 1e6 / (double) seconds));
      }
    }
    if (summary.getMaximum("disk.writes") > 0 && ackedCount > 0) {
      figures
          .putObject("disk")
          .put("readsPer1000Sends", 1_000 * summary.getMaximum("disk.reads") / ackedCount)
          .put("writesPer1000Sends", 1_000 * summary.getMaximum("disk.writes") / ackedCount)
          .put("readBytesPerSend", 512 * summary.getMaximum("disk.readSectors") / ackedCount)
          .put("writtenBytesPerSend", 512 * summary.getMaximum("disk.writtenSectors") / ackedCount);
    }
    if (ackedCount > 0) {
      addLocalNodes(ackedCount);
    }
  }

  private void addLocalNodes(long ackedCount) {
    if (summary.getMaximum("nodes" + LocalNodeMeter.WRITTEN_BYTES) > 0) {
      addIoBytes(figures.putObject("nodes"), "nodes", ackedCount);
    }
    long storedBytes = summary.getMaximum("nodes.lastStoredBytes");
    if (storedBytes > 0) {
      long growthBytes = storedBytes - summary.getMaximum("nodes.firstStoredBytes");
      figures
          .withObjectProperty("nodes")
          .put("storedMiB", storedBytes >> 20)
          .put("growthBytesPerSend", growthBytes / ackedCount);
    }
    data.maxima()
        .forEach(
            (name, nanos) -> {
              if (name.endsWith(LocalNodeMeter.CPU_NANOS)
                  && nanos >= MIN_THREAD_NANOS_PER_SEND * ackedCount) {
                String row = name.substring(0, name.length() - LocalNodeMeter.CPU_NANOS.length());
                figures
                    .putObject(row)
                    .put("microsPerSend", round(nanos / 1e3 / (double) ackedCount));
                addIoBytes(figures.withObjectProperty(row), row, ackedCount);
              }
            });
  }

  private void addIoBytes(ObjectNode row, String prefix, long ackedCount) {
    row.put("readBytesPerSend", summary.getMaximum(prefix + LocalNodeMeter.READ_BYTES) / ackedCount)
        .put(
            "writtenBytesPerSend",
            summary.getMaximum(prefix + LocalNodeMeter.WRITTEN_BYTES) / ackedCount);
  }

  private boolean hasPart(int index) {
    return summary.getMaximum(Summary.formatPartName(index) + ".seconds") > 0;
  }

  private long countStormWaits(int index) {
    return summary.getCount(Summary.formatStormName(index) + ".waits");
  }

  private void addStorm(String name, long waitCount) {
    ObjectNode row =
        figures
            .putObject(name)
            .put("waits", waitCount)
            .put("sampleDecidedMs", summary.getMaximum(name + ".sampleDecidedMillis"))
            .put("allRecordedMs", summary.getMaxLatencyMicros(name + ".recorded") / 1_000)
            .put("allHandledMs", summary.getMaxLatencyMicros(name + ".handled") / 1_000)
            .put("liveRefused", summary.getHistogram(name + ".refusal").getTotalCount());
    long purgedMillis = summary.getMaximum(name + ".samplePurgedMillis");
    if (purgedMillis > 0) {
      row.put("samplePurgedMs", purgedMillis);
    }
    addLatency(name + ".deadlineToHandlerMs", name + ".handled");
    addLatency(name + ".liveAckMs", name + ".ack");
    addLatency(name + ".liveSendToHandlerMs", name + ".sendToHandler");
    addLatency(name + ".purge.liveAckMs", name + ".purge.ack");
  }

  private void addBacklogRun() {
    Histogram micros = summary.getHistogram("backlog.sendToResult");
    long eventMicros = 1_000_000 * summary.getMaximum("backlog.events");
    if (micros.getTotalCount() > 0) {
      figures
          .putObject("backlogRun.eventsPerSecond")
          .put("median", eventMicros / micros.getValueAtPercentile(50))
          .put("min", eventMicros / micros.getMaxValue())
          .put("samples", micros.getTotalCount());
    }
  }

  private void addClockOffset() {
    long behindMicros = summary.getMaximum("clocks.workerBehindMicros");
    if (behindMicros > 0) {
      figures.putObject("clocks").put("workerBehindMs", round(behindMicros / 1e3));
    }
  }

  static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
