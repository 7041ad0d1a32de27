package dev.mailrun.kafka;

import dev.mailrun.protocol.ResultCode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The offsets beyond the committed one that no owner may send again, although their target might
 * accept them now. Each commit has all of them. The lock of its {@link Backlog} guards it.
 *
 * <p>The text is a leader epoch, followed by {@code ,GAP:CODE} for a record whose dead letter may
 * be missing, and {@code ,GAP+COUNT} for completed offsets. A gap counts from the end of the
 * previous range. Completing and merging ranges never lengthens the text.
 */
final class RefusedOffsets {
  private static final Pattern RANGE = Pattern.compile(",(\\d+)([:+])(\\d+)");

  /** Covers the growth of the epoch and the first gap, and the first pending record's range. */
  private static final int RESERVED_LENGTH = 64;

  /** {@code onCommit} runs once the group has a commit with this refusal. */
  record Refusal(PendingRecord pending, ResultCode code, Runnable onCommit) {}

  /** {@code code} is null if all records before {@code endOffset} in this range have completed. */
  record Range(long endOffset, @Nullable ResultCode code) {}

  private final TreeMap<Long, Range> rangesByStart = new TreeMap<>();
  private final TreeMap<Long, Refusal> waitingByOffset = new TreeMap<>();
  private final Set<Refusal> uncommitted = new LinkedHashSet<>();

  /** No refused record has a higher one. */
  private int leaderEpoch = -1;

  /** The last admission had no room for the refusals from this offset on, behind a marker. */
  private long deferredOffset = Long.MAX_VALUE;

  /** Adopts the result of a former owner's {@link #format}. */
  void parse(String text) {
    Matcher matcher = RANGE.matcher(text);
    long endOffset = 0;
    while (matcher.find()) {
      long startOffset = endOffset + Long.parseLong(matcher.group(1));
      long number = Long.parseLong(matcher.group(3));
      boolean isComplete = matcher.group(2).equals("+");
      endOffset = startOffset + (isComplete ? number : 1);
      rangesByStart.put(
          startOffset, new Range(endOffset, isComplete ? null : findCode((int) number)));
    }
    if (!rangesByStart.isEmpty()) {
      leaderEpoch = Integer.parseInt(text.substring(0, text.indexOf(',')));
    }
  }

  private static ResultCode findCode(int number) {
    ResultCode code = ResultCode.forNumber(number);
    return code == null ? ResultCode.RESULT_CODE_UNSPECIFIED : code;
  }

  String format() {
    if (rangesByStart.isEmpty()) {
      return "";
    }
    var text = new StringBuilder().append(leaderEpoch);
    long endOffset = 0;
    for (Map.Entry<Long, Range> entry : rangesByStart.entrySet()) {
      text.append(formatRange(endOffset, entry.getKey(), entry.getValue()));
      endOffset = entry.getValue().endOffset();
    }
    return text.toString();
  }

  private static String formatRange(long previousEndOffset, long startOffset, Range range) {
    ResultCode code = range.code();
    return ","
        + (startOffset - previousEndOffset)
        + (code == null ? "+" + (range.endOffset() - startOffset) : ":" + code.getNumber());
  }

  /** Returns the range that has {@code record}, which has just been read, or null. */
  @Nullable Range findRange(ConsumerRecord<?, ?> record) {
    if (rangesByStart.isEmpty()) {
      return null;
    }
    long offset = record.offset();
    Map.Entry<Long, Range> entry = rangesByStart.floorEntry(offset);
    boolean isInRange = entry != null && offset < entry.getValue().endOffset();
    if (record.leaderEpoch().orElse(-1) <= leaderEpoch) {
      return entry != null && isInRange ? entry.getValue() : null;
    }
    // A later leader wrote it. So any range from here on describes a log that was truncated.
    rangesByStart.tailMap(offset).clear();
    if (entry != null && isInRange && entry.getKey() < offset) {
      rangesByStart.put(entry.getKey(), new Range(offset, null));
    }
    return null;
  }

  void addRefusal(Refusal refusal) {
    waitingByOffset.put(refusal.pending().record.offset(), refusal);
  }

  /** Returns whether the refusal of {@code offset} has no room until a marker has advanced. */
  boolean isDeferred(long offset) {
    return offset >= deferredOffset && waitingByOffset.containsKey(offset);
  }

  /**
   * Removes the refusal of {@code offset} if it {@link #isDeferred}, and returns whether it was.
   */
  boolean withdrawRefusal(long offset) {
    return isDeferred(offset) && waitingByOffset.remove(offset) != null;
  }

  boolean hasUncommittedRefusal() {
    return !waitingByOffset.isEmpty() || !uncommitted.isEmpty();
  }

  void completeOffset(long offset) {
    if (!rangesByStart.isEmpty()) {
      rangesByStart.computeIfPresent(offset, (_, range) -> new Range(range.endOffset(), null));
    }
  }

  /**
   * Drops the ranges before {@code completedOffset}, and merges completed ones unless a pending,
   * evicted or unread record lies between them. {@code first} is the first pending record.
   */
  void compactRanges(long completedOffset, @Nullable PendingRecord first, long readOffset) {
    PendingRecord pending = first;
    boolean followsMarker = false;
    Map.Entry<Long, Range> previous = null;
    for (Map.Entry<Long, Range> entry : new TreeMap<>(rangesByStart).entrySet()) {
      long startOffset = entry.getKey();
      Range range = entry.getValue();
      boolean followsPending = false;
      for (; pending != null && pending.record.offset() < startOffset; pending = pending.next) {
        followsPending = true;
        followsMarker |= pending.isMarker;
      }
      if (range.endOffset() <= completedOffset) {
        rangesByStart.remove(startOffset);
      } else if (range.code() != null) {
        previous = null;
      } else if (previous != null
          && (startOffset == previous.getValue().endOffset()
              || (!followsPending && !followsMarker && startOffset <= readOffset))) {
        rangesByStart.remove(startOffset);
        previous = Map.entry(previous.getKey(), range);
        rangesByStart.put(previous.getKey(), range);
      } else {
        previous = entry;
      }
    }
  }

  /**
   * Gives waiting refusals a range while the text fits in {@code maxLength}, and returns all whose
   * range is not known to be committed. The one at {@code completedOffset} always gets a range,
   * because only its completion makes room.
   *
   * @param markerOffset that of the first marker, behind which no ranges merge
   * @param reservedLength the room that refusals behind that marker leave to those before it
   */
  List<Refusal> admitRefusals(
      long completedOffset, long markerOffset, int maxLength, int reservedLength) {
    int freeLength = maxLength - RESERVED_LENGTH - format().length();
    deferredOffset = Long.MAX_VALUE;
    for (Iterator<Refusal> refusals = waitingByOffset.values().iterator(); refusals.hasNext(); ) {
      Refusal refusal = refusals.next();
      ConsumerRecord<?, ?> record = refusal.pending().record;
      long offset = record.offset();
      var range = new Range(offset + 1, refusal.code());
      Map.Entry<Long, Range> previous = rangesByStart.floorEntry(offset);
      long previousEndOffset = previous == null ? 0 : previous.getValue().endOffset();
      freeLength -= formatRange(previousEndOffset, offset, range).length();
      if (freeLength < (offset > markerOffset ? reservedLength : 0) && offset != completedOffset) {
        deferredOffset = Math.max(offset, markerOffset);
        break;
      }
      rangesByStart.put(offset, range);
      leaderEpoch = Math.max(leaderEpoch, record.leaderEpoch().orElse(-1));
      uncommitted.add(refusal);
      refusals.remove();
    }
    return List.copyOf(uncommitted);
  }

  /** Removes and returns those of {@code committed} that no earlier call has returned. */
  List<Refusal> takeCommitted(List<Refusal> committed) {
    List<Refusal> taken = new ArrayList<>(committed);
    taken.removeIf(refusal -> !uncommitted.remove(refusal));
    return taken;
  }

  /** Removes and returns all refusals that wait for a commit. */
  List<Refusal> takeUncommitted() {
    List<Refusal> taken = new ArrayList<>(uncommitted);
    taken.addAll(waitingByOffset.values());
    uncommitted.clear();
    waitingByOffset.clear();
    return taken;
  }
}
