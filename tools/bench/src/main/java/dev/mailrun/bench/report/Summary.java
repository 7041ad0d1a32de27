package dev.mailrun.bench.report;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The results of a benchmark, in a form that can be merged across generator processes: counts and
 * histograms add up, and maxima keep the larger value. It is thread-safe.
 */
public final class Summary {
  /** One measured second. After a merge, each percentile is that of the worst process. */
  public record Second(
      long acked,
      long goodput,
      long refused,
      long backlog,
      double ackP99Ms,
      double sendToHandlerP99Ms) {
    Second merge(Second other) {
      return new Second(
          acked + other.acked,
          goodput + other.goodput,
          refused + other.refused,
          backlog + other.backlog,
          Math.max(ackP99Ms, other.ackP99Ms),
          Math.max(sendToHandlerP99Ms, other.sendToHandlerP99Ms));
    }
  }

  /** The serialized form. Histograms are in HdrHistogram's compressed Base64 encoding. */
  record Data(
      int version,
      Map<String, Long> counts,
      Map<String, Long> maxima,
      Map<String, String> histograms,
      List<Second> seconds,
      List<String> findings) {}

  /** Names a maximum that is present if the parts of the measured phase are those of a fault. */
  public static final String FAULT_SECONDS = "fault.seconds";

  static final String REFUSAL_PREFIX = "refused.";

  private static final int VERSION = 2;

  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Long> maxima = new TreeMap<>();
  private final Map<String, Histogram> histograms = new TreeMap<>();
  private final List<Second> seconds = new ArrayList<>();
  private final List<String> findings = new ArrayList<>();

  /** Starts the name of each histogram of a key with subscribers, which is also its report row. */
  public static final String FAN_OUT_PREFIX = "subscribers";

  public static String formatStormName(int index) {
    return index == 0 ? "storm" : "storm" + (index + 1);
  }

  static String formatPartName(int index) {
    return "part" + (index + 1);
  }

  public synchronized void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  public synchronized void addMaximum(String name, long value) {
    maxima.merge(name, value, Math::max);
  }

  public synchronized void addLatency(String name, long micros) {
    getHistogram(name).recordValue(Math.max(0, micros));
  }

  public synchronized void addFindings(List<String> examples) {
    findings.addAll(examples);
  }

  synchronized void addLatencies(String name, Histogram latencies) {
    getHistogram(name).add(latencies);
  }

  synchronized void addSecond(int index, Second second) {
    if (index < seconds.size()) {
      seconds.set(index, seconds.get(index).merge(second));
    } else {
      seconds.add(second);
    }
  }

  public synchronized long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  synchronized long getMaximum(String name) {
    return maxima.getOrDefault(name, 0L);
  }

  public synchronized long getMaxLatencyMicros(String name) {
    return getHistogram(name).getMaxValue();
  }

  synchronized Histogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, _ -> Timeline.createHistogram());
  }

  synchronized Data exportData() {
    Map<String, String> encoded = new TreeMap<>();
    histograms.forEach(
        (name, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.encodeIntoCompressedByteBuffer(buffer);
          encoded.put(
              name, Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
        });
    return new Data(VERSION, counts, maxima, encoded, seconds, findings);
  }

  synchronized void mergeData(Data data) throws IOException {
    if (data.version != VERSION) {
      throw new IOException("The report has version " + data.version + ", expected " + VERSION);
    }
    data.counts.forEach(this::addCount);
    data.maxima.forEach(this::addMaximum);
    for (Map.Entry<String, String> entry : data.histograms.entrySet()) {
      try {
        addLatencies(entry.getKey(), Histogram.fromString(entry.getValue()));
      } catch (DataFormatException e) {
        throw new IOException("The histogram " + entry.getKey() + " is malformed", e);
      }
    }
    for (int index = 0; index < data.seconds.size(); index++) {
      addSecond(index, data.seconds.get(index));
    }
    addFindings(data.findings);
  }
}
