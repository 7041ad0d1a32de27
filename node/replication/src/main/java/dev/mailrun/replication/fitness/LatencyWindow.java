package dev.mailrun.replication.fitness;

import java.util.Arrays;

/** One latency for each of the last ticks. Their median ignores a short spike. */
public final class LatencyWindow {
  private static final int SAMPLE_COUNT = 21;

  private final long[] samplesMicros = new long[SAMPLE_COUNT];
  private int nextIndex;

  public void addSample(long latencyMicros) {
    samplesMicros[nextIndex] = latencyMicros;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
  }

  public long computeMedianMicros() {
    long[] sorted = samplesMicros.clone();
    Arrays.sort(sorted);
    return sorted[SAMPLE_COUNT / 2];
  }
}
