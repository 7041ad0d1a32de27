package dev.mailrun.verification.trace;

import static java.util.stream.Collectors.joining;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * One line of a fault log: {@code START_MILLIS END_MILLIS SCOPE description}, in true time.
 *
 * @param endMillis when the fault was undone; for a restart, when the node's HTTP port answered
 */
public record Fault(long startMillis, long endMillis, Scope scope, String description) {
  /** How much of the cluster a fault affects, which selects the time limits. */
  public enum Scope {
    /** A change that extends no time limit, such as a rebalance or a deploy. */
    NONE,
    /** A minority of every run's replicas was killed. */
    CRASH,
    /** A minority of every run's replicas was paused, cut off or otherwise impaired. */
    MINORITY,
    /** Like {@link #MINORITY}, and workers were cut off from a leader, which may repeat steps. */
    CLIENTS,
    /** A minority of every run's replicas was cut off from all other nodes, clients and workers. */
    ZONE,
    /** Such a zone was connected again, and had yet to catch up and take its leaderships back. */
    RETURN,
    /** Some runs had no healthy majority. */
    MAJORITY,
    /** One worker was frozen, and others were running. */
    WORKER,
    /** No worker was running. */
    WORKERS
  }

  private static final String SLOTS_PREFIX = " slots=";
  private static final Pattern SLOT_RANGE = Pattern.compile("(\\d{1,5})-(\\d{1,5})");

  /** Returns the end of a description that limits the fault to the runs in {@code ranges}. */
  public static String formatSlots(List<SlotRange> ranges) {
    return ranges.stream()
        .map(range -> range.firstSlot() + "-" + range.endSlot())
        .collect(joining(",", SLOTS_PREFIX, ""));
  }

  /** Returns whether the run's slot is among those of the description, if that lists any. */
  public boolean affectsRun(String runId) {
    int index = description.lastIndexOf(SLOTS_PREFIX);
    int slot = Slots.computeSlot(runId);
    return index < 0
        || SLOT_RANGE
            .matcher(description.substring(index))
            .results()
            .anyMatch(
                range ->
                    Integer.parseInt(range.group(1)) <= slot
                        && slot < Integer.parseInt(range.group(2)));
  }

  /** Returns the faults in {@code file}, ordered by their start. */
  public static List<Fault> readLog(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> !line.isBlank())
        .map(Fault::parseLine)
        .sorted(Comparator.comparingLong(Fault::startMillis))
        .toList();
  }

  public String formatLine() {
    return "%d %d %s %s"
        .formatted(startMillis, endMillis, scope.name().toLowerCase(Locale.ROOT), description);
  }

  private static Fault parseLine(String line) {
    String[] fields = line.strip().split("\\s+", 4);
    try {
      return new Fault(
          Long.parseLong(fields[0]),
          Long.parseLong(fields[1]),
          Scope.valueOf(fields[2].toUpperCase(Locale.ROOT)),
          fields[3]);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "A fault must be 'START_MILLIS END_MILLIS "
              + "none|crash|minority|clients|zone|return|majority|worker|workers description', but is: "
              + line,
          e);
    }
  }
}
