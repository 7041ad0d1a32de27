package dev.mailrun.bench.report;

import dev.mailrun.sdk.ErrorCode;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The measurements of one stream of sends, by the second in which a send was scheduled. Seconds
 * count from the start of the warm-up, and latencies are in microseconds. It is thread-safe.
 */
public final class Timeline {
  /** The sends that were scheduled in one second, or answered in one progress interval. */
  static final class Interval {
    final Histogram ackLatency = createHistogram();
    final Histogram refusalLatency = createHistogram();
    final Histogram handlerLatency = createHistogram();
    final Map<ErrorCode, Long> refusalCounts = new EnumMap<>(ErrorCode.class);
    long duplicateCount;
    long skipCount;

    /** The acknowledgements that arrived in this second, whenever their sends were scheduled. */
    long goodput;

    /** The events that were scheduled in this second, less those whose step began in it. */
    long backlogChange;
  }

  private static final int SIGNIFICANT_DIGITS = 2;
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Interval[] seconds;
  private Interval progress = new Interval();

  public Timeline(int secondCount) {
    seconds = new Interval[secondCount];
    Arrays.setAll(seconds, _ -> new Interval());
  }

  static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }

  public synchronized void recordAck(int second, boolean duplicate, long latencyMicros) {
    seconds[second].ackLatency.recordValue(latencyMicros);
    seconds[second].duplicateCount += duplicate ? 1 : 0;
    progress.ackLatency.recordValue(latencyMicros);
  }

  public synchronized void recordGoodput(int arrivalSecond) {
    if (arrivalSecond < seconds.length) {
      seconds[arrivalSecond].goodput++;
    }
  }

  public synchronized void recordRefusal(int second, ErrorCode code, long latencyMicros) {
    seconds[second].refusalLatency.recordValue(latencyMicros);
    seconds[second].refusalCounts.merge(code, 1L, Long::sum);
    progress.refusalLatency.recordValue(latencyMicros);
  }

  public synchronized void recordSkip(int second) {
    seconds[second].skipCount++;
    progress.skipCount++;
  }

  /** Records when the step after an event began. Both times count from the start of the warm-up. */
  public synchronized void recordHandling(long scheduledMicros, long handledMicros) {
    // A worker's clock may be behind this machine's.
    long latencyMicros = Math.max(0, handledMicros - scheduledMicros);
    Interval scheduledSecond = seconds[(int) (scheduledMicros / MICROS_PER_SECOND)];
    scheduledSecond.handlerLatency.recordValue(latencyMicros);
    scheduledSecond.backlogChange++;
    long handledSecond = (scheduledMicros + latencyMicros) / MICROS_PER_SECOND;
    if (handledSecond < seconds.length) {
      seconds[(int) handledSecond].backlogChange--;
    }
  }

  /** Describes the answers that arrived since the last call. */
  public synchronized String takeProgress() {
    Interval interval = progress;
    progress = new Interval();
    return String.format(
        Locale.ROOT,
        "acked %6d  p50 %7.1f ms  p99 %7.1f ms  refused %d  skipped %d",
        interval.ackLatency.getTotalCount(),
        interval.ackLatency.getValueAtPercentile(50) / 1e3,
        interval.ackLatency.getValueAtPercentile(99) / 1e3,
        interval.refusalLatency.getTotalCount(),
        interval.skipCount);
  }

  /** Adds the totals of a range of seconds to {@code summary}, under names with {@code prefix}. */
  public synchronized void addTotals(Summary summary, String prefix, int first, int end) {
    summary.addMaximum(prefix + "seconds", Math.min(end, seconds.length) - first);
    for (int index = first; index < Math.min(end, seconds.length); index++) {
      Interval second = seconds[index];
      summary.addLatencies(prefix + "ack", second.ackLatency);
      summary.addLatencies(prefix + "refusal", second.refusalLatency);
      summary.addLatencies(prefix + "sendToHandler", second.handlerLatency);
      summary.addCount(prefix + "duplicates", second.duplicateCount);
      summary.addCount(prefix + "skipped", second.skipCount);
      second.refusalCounts.forEach(
          (code, count) -> summary.addCount(prefix + Summary.REFUSAL_PREFIX + code, count));
    }
  }

  /** Adds the totals of consecutive ranges of seconds, which begin at {@code first}. */
  public void addParts(Summary summary, int first, List<Integer> ends) {
    for (int index = 0; index < ends.size(); index++) {
      int partFirst = index == 0 ? first : ends.get(index - 1);
      addTotals(summary, Summary.formatPartName(index) + ".", partFirst, ends.get(index));
    }
  }

  /** Adds the seconds from {@code first} on to the series of {@code summary}. */
  public synchronized void addSeries(Summary summary, int first) {
    long backlog = 0;
    for (int index = 0; index < seconds.length; index++) {
      Interval second = seconds[index];
      backlog += second.backlogChange;
      if (index >= first) {
        summary.addSecond(
            index - first,
            new Summary.Second(
                second.ackLatency.getTotalCount(),
                second.goodput,
                second.refusalLatency.getTotalCount(),
                backlog,
                second.ackLatency.getValueAtPercentile(99) / 1e3,
                second.handlerLatency.getValueAtPercentile(99) / 1e3));
      }
    }
  }
}
