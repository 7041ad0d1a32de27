package dev.mailrun.protocol;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * Keeps the entries that resets have discarded, in their order, until the run repeats them. Each
 * operation among them may be in the old branch of a change. A version marker among them proves its
 * version only from its own position on.
 *
 * <p>While the run repeats them in order and with the same outcomes, its history is a prefix of the
 * discarded one. The next of them is then <em>replayable</em>: it decides a version call as a
 * recorded entry would.
 */
public final class UnrepeatedEntries {
  /** Every change of the run writes the list. Further entries never count as repeated. */
  public static final int MAX_COUNT = 2 * Limits.MAX_NAME_COUNT;

  /** Stands for operations whose names are not stored. No entry has its hash. */
  private static final UnrepeatedEntry UNIDENTIFIED_OPERATION =
      UnrepeatedEntry.newBuilder().setIsOperation(true).build();

  private record Branch(int nameHash, long index) {}

  private UnrepeatedEntries() {}

  /** Adds the entries that a reset discards, which precede those of earlier resets. */
  public static void addDiscarded(
      VersionConstraints.Builder constraints, List<HistoryEntry> discarded) {
    List<UnrepeatedEntry> entries = new ArrayList<>();
    // A step has the index of its first attempt, and the outcome of its last.
    Map<Branch, Integer> unfinishedIndexes = new HashMap<>();
    for (HistoryEntry entry : discarded) {
      MarkerEntry marker = entry.getMarker();
      if (marker.getKind() == MARKER_KIND_VERSION) {
        addMarker(constraints, marker, entries);
      } else if (isOperation(entry) || isOutcome(entry)) {
        long branchIndex = entry.hasMarker() ? marker.getValue() : entry.getStep().getBranchIndex();
        var branch = new Branch(hashEntry(entry), branchIndex);
        int index = unfinishedIndexes.computeIfAbsent(branch, unused -> entries.size());
        var added =
            UnrepeatedEntry.newBuilder()
                .setNameHash(branch.nameHash())
                .setIsOperation(isOperation(entry));
        if (isOutcome(entry)) {
          added.setOutcomeHash(hashOutcome(entry, listEventSequences(entry)));
          unfinishedIndexes.remove(branch);
        }
        if (index == entries.size()) {
          entries.add(added.build());
        } else {
          entries.set(index, added.build());
        }
      }
    }
    // An earlier reset may have discarded the step that these attempts were repeating.
    unfinishedIndexes.keySet().forEach(branch -> removeOutcome(constraints, branch.nameHash(), 0));
    int addedCount = (int) entries.stream().filter(entry -> !isMarker(entry)).count();
    entries.addAll(constraints.getUnrepeatedEntriesList());
    constraints.setReplayableCount(addedCount + constraints.getReplayableCount());
    storeEntries(constraints, entries);
  }

  /** Version 0 is also that of the calls without a marker, so its position does not matter. */
  private static void addMarker(
      VersionConstraints.Builder constraints, MarkerEntry marker, List<UnrepeatedEntry> entries) {
    removeVersion(constraints, marker.getName());
    if (constraints.getVersionsCount() < Limits.MAX_NAME_COUNT) {
      constraints.putVersions(marker.getName(), (int) marker.getValue());
      if (marker.getValue() != 0) {
        entries.add(UnrepeatedEntry.newBuilder().setChangeId(marker.getName()).build());
      }
    }
  }

  /** Notes that the run may have started a step whose name is not recorded. */
  public static void addUnidentifiedOperation(VersionConstraints.Builder constraints) {
    if (!constraints.getUnrepeatedEntriesList().contains(UNIDENTIFIED_OPERATION)) {
      constraints.addUnrepeatedEntries(UNIDENTIFIED_OPERATION);
    }
  }

  /** Notes that the run has recorded {@code entry}, whose events have {@code eventSequences}. */
  static void passEntry(
      VersionConstraints.Builder constraints, HistoryEntry entry, List<Long> eventSequences) {
    if (constraints.getUnrepeatedEntriesCount() > 0 && isOutcome(entry)) {
      removeOutcome(constraints, hashEntry(entry), hashOutcome(entry, eventSequences));
      endUnmarkedCalls(constraints);
    } else if (mayChangePath(constraints, entry)) {
      constraints.clearReplayableCount();
    }
    if (entry.getMarker().getKind() == MARKER_KIND_VERSION) {
      removeVersion(constraints, entry.getMarker().getName());
    }
  }

  /** Returns whether {@code entry} gives the handler a value that it may not have had before. */
  private static boolean mayChangePath(VersionConstraints.Builder constraints, HistoryEntry entry) {
    MarkerEntry marker = entry.getMarker();
    return switch (marker.getKind()) {
      case MARKER_KIND_VERSION ->
          constraints.containsChosenAt(marker.getName())
              || (!marker.getRetired()
                  && marker.getValue() != constraints.getVersionsOrDefault(marker.getName(), 0));
      case MARKER_KIND_TIME,
          MARKER_KIND_RANDOM,
          MARKER_KIND_CANCELLATION_CHECK,
          MARKER_KIND_DECODE_FAILURE ->
          true;
      default -> entry.hasCloseMailbox();
    };
  }

  /** Forgets the discarded or chosen version of a change. */
  public static void removeVersion(VersionConstraints.Builder constraints, String changeId) {
    constraints.removeVersions(changeId).removeChosenAt(changeId);
    List<UnrepeatedEntry> entries = new ArrayList<>(constraints.getUnrepeatedEntriesList());
    if (entries.removeIf(entry -> isMarkerOf(entry, changeId))) {
      storeEntries(constraints, entries);
    }
  }

  /**
   * Gives version 0, without a marker, to the calls of a change up to the next outcome. Returns
   * false if no entry precedes its discarded marker, or if those calls already have version 0.
   */
  public static boolean allowUnmarkedCalls(
      VersionConstraints.Builder constraints, String changeId) {
    if (!hasLaterMarker(constraints, changeId) || allowsUnmarkedCalls(constraints, changeId)) {
      return false;
    }
    constraints
        .getUnrepeatedEntriesBuilder(findIndex(constraints, entry -> isMarkerOf(entry, changeId)))
        .setFollowsUnmarkedCalls(true);
    return true;
  }

  /** An entry that never recurs would otherwise extend the choice to the marker's iteration. */
  private static void endUnmarkedCalls(VersionConstraints.Builder constraints) {
    for (int index = 0; index < constraints.getUnrepeatedEntriesCount(); index++) {
      if (constraints.getUnrepeatedEntries(index).getFollowsUnmarkedCalls()) {
        constraints.getUnrepeatedEntriesBuilder(index).clearFollowsUnmarkedCalls();
      }
    }
  }

  public static boolean allowsUnmarkedCalls(
      VersionConstraintsOrBuilder constraints, String changeId) {
    return findIndex(
            constraints, entry -> isMarkerOf(entry, changeId) && entry.getFollowsUnmarkedCalls())
        >= 0;
  }

  /** Returns whether an unrepeated entry precedes a discarded marker of the change. */
  public static boolean hasLaterMarker(VersionConstraintsOrBuilder constraints, String changeId) {
    int nextIndex = findNextIndex(constraints);
    return nextIndex >= 0
        && findIndex(constraints, entry -> isMarkerOf(entry, changeId)) > nextIndex;
  }

  static boolean hasOperation(VersionConstraints constraints) {
    return findIndex(constraints, UnrepeatedEntry::getIsOperation) >= 0;
  }

  /** Returns whether {@code attempted} has the names of the first unrepeated entry. */
  public static boolean isNextEntry(VersionConstraints constraints, HistoryEntry attempted) {
    int nextIndex = findNextIndex(constraints);
    return nextIndex >= 0
        && (isOperation(attempted) || isOutcome(attempted))
        && constraints.getUnrepeatedEntries(nextIndex).getNameHash() == hashEntry(attempted);
  }

  /** Returns whether {@code entry} is a send, a start of a child, or an attempt of a step. */
  public static boolean isOperation(HistoryEntry entry) {
    return entry.hasStep()
        || entry.hasStartChild()
        || entry.hasSendEvent()
        || entry.getMarker().getKind() == MARKER_KIND_STEP_START;
  }

  /** Waits and operations on keys count too, because an old branch may have no operation. */
  private static boolean isOutcome(HistoryEntry entry) {
    return switch (entry.getKindCase()) {
      case STEP -> !entry.getStep().getWillRetry();
      case WAIT -> entry.getWait().getRetriedStep().isEmpty();
      case START_CHILD, SEND_EVENT, KEY -> true;
      case MARKER, CLOSE_MAILBOX, BLOCK, KIND_NOT_SET -> false;
    };
  }

  private static boolean isMarker(UnrepeatedEntry entry) {
    return entry.hasChangeId();
  }

  private static boolean isMarkerOf(UnrepeatedEntry entry, String changeId) {
    return isMarker(entry) && entry.getChangeId().equals(changeId);
  }

  private static int findNextIndex(VersionConstraintsOrBuilder constraints) {
    return findIndex(constraints, entry -> !isMarker(entry));
  }

  /** Returns the index of the first entry that meets {@code condition}, or -1. */
  private static int findIndex(
      VersionConstraintsOrBuilder constraints, Predicate<UnrepeatedEntry> condition) {
    for (int index = 0; index < constraints.getUnrepeatedEntriesCount(); index++) {
      if (condition.test(constraints.getUnrepeatedEntries(index))) {
        return index;
      }
    }
    return -1;
  }

  private static void removeOutcome(
      VersionConstraints.Builder constraints, int nameHash, int outcomeHash) {
    int index = findIndex(constraints, entry -> entry.getNameHash() == nameHash);
    boolean isIdentical =
        index >= 0
            && index == findNextIndex(constraints)
            && constraints.getUnrepeatedEntries(index).getOutcomeHash() == outcomeHash;
    constraints.setReplayableCount(
        isIdentical ? Math.max(constraints.getReplayableCount() - 1, 0) : 0);
    if (index >= 0) {
      List<UnrepeatedEntry> entries = new ArrayList<>(constraints.getUnrepeatedEntriesList());
      entries.remove(index);
      storeEntries(constraints, entries);
    }
  }

  /** Omits the entries that no operation or marker follows, since they decide no version. */
  private static void storeEntries(
      VersionConstraints.Builder constraints, List<UnrepeatedEntry> entries) {
    int end = entries.size();
    while (end > 0 && !entries.get(end - 1).getIsOperation() && !isMarker(entries.get(end - 1))) {
      end--;
    }
    constraints.clearUnrepeatedEntries();
    int count = 0;
    for (UnrepeatedEntry entry : entries.subList(0, end)) {
      if (isMarker(entry) || ++count <= MAX_COUNT) {
        constraints.addUnrepeatedEntries(entry);
      } else if (count == MAX_COUNT + 1) {
        constraints.addUnrepeatedEntries(UNIDENTIFIED_OPERATION);
      }
    }
    constraints.setReplayableCount(Math.min(constraints.getReplayableCount(), count));
  }

  static List<Long> listEventSequences(HistoryEntry entry) {
    return entry.getWait().getEventsList().stream().map(MailboxEvent::getSequence).toList();
  }

  /** Identifies an operation, a wait or an operation on a key by its names. */
  private static int hashEntry(HistoryEntry entry) {
    SendEventEntry send = entry.getSendEvent();
    return switch (entry.getKindCase()) {
      case WAIT ->
          hashTexts(
              "wait",
              String.join(
                  "\n", entry.getWait().getNamesList().stream().distinct().sorted().toList()));
      case KEY -> hashTexts("membership", entry.getKey().getKey());
      case START_CHILD -> hashTexts("child", entry.getStartChild().getRunId());
      // With a key, the run ID is part of the outcome.
      case SEND_EVENT ->
          send.getKey().isEmpty()
              ? hashTexts("send", send.getRunId(), send.getName())
              : hashTexts("key", send.getKey(), send.getName());
      case STEP -> hashTexts("step", entry.getStep().getName());
      default -> hashTexts("step", entry.getMarker().getName());
    };
  }

  /** Covers what the handler gets from {@code entry}. */
  private static int hashOutcome(HistoryEntry entry, List<Long> eventSequences) {
    Failure failure = entry.getStep().getFailure();
    var result = new CRC32C();
    result.update(entry.getStep().getResult().getData().asReadOnlyByteBuffer());
    return hashTexts(
        failure.getType(),
        failure.getMessage(),
        entry.getSendEvent().getRunId(),
        eventSequences.toString(),
        List.of(
                result.getValue(),
                entry.getWait().getResolutionValue(),
                entry.getSendEvent().getResultValue(),
                entry.getStartChild().getResultValue(),
                entry.getKey().getResultValue())
            .toString());
  }

  /** Never returns 0. */
  private static int hashTexts(String... texts) {
    var checksum = new CRC32C();
    checksum.update(String.join("\n", texts).getBytes(UTF_8));
    return (int) checksum.getValue() | 1;
  }
}
