package dev.mailrun.engine;

import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;

import dev.mailrun.engine.format.LastRead;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.StepEntry;
import java.util.ArrayList;
import java.util.List;

/** Finds in the history the read that {@link LastReads} missed in state machine version 1. */
final class Version1Reads {
  private static final int PAGE_ENTRY_COUNT = 256;
  private static final int MAX_SCANNED_ENTRIES = 16_384;
  private static final int MAX_PAGE_COUNT = 16;

  private Version1Reads() {}

  /** Records the last event wait or closeMailbox as the last read, if the run has none. */
  static void recoverLastRead(Run run, LogContext context) {
    if (!context.isVersionAtLeast(3) || run.record.hasLastRead() || !mayHaveUntrackedRead(run)) {
      return;
    }
    List<StepEntry> laterSteps = new ArrayList<>();
    int minPosition = Math.max(run.history.getLength() - MAX_SCANNED_ENTRIES, 0);
    for (int end = run.history.getLength(); end > minPosition; end -= PAGE_ENTRY_COUNT) {
      int position = end;
      for (HistoryEntry entry :
          readEntries(run, Math.max(end - PAGE_ENTRY_COUNT, 0), end).reversed()) {
        position--;
        if (entry.hasCloseMailbox() || LastReads.isEventWait(entry.getWait())) {
          recordRead(run, entry, position);
          laterSteps.reversed().forEach(step -> LastReads.recordStep(run, step));
          return;
        }
        if (entry.hasStep() && !entry.getStep().hasFailure()) {
          // The page omits results.
          laterSteps.add(
              entry.getStep().toBuilder().setResult(Payload.getDefaultInstance()).build());
        }
      }
    }
  }

  /** The other key schemes are only recorded for a generation that began after version 1. */
  private static boolean mayHaveUntrackedRead(Run run) {
    KeyScheme scheme = run.record.getKeyScheme();
    return run.record.getReadBytes() > 0
        && (scheme == KeyScheme.KEY_SCHEME_UNSPECIFIED || scheme == KeyScheme.KEY_SCHEME_POSITION);
  }

  private static List<HistoryEntry> readEntries(Run run, int firstPosition, int endPosition) {
    List<HistoryEntry> entries = new ArrayList<>();
    while (firstPosition + entries.size() < endPosition) {
      int position = firstPosition + entries.size();
      entries.addAll(run.history.readPage(position, endPosition - position, false));
    }
    return entries;
  }

  /** Records {@code lastEntry}, and the earlier pages of closeMailbox that it continues. */
  private static void recordRead(Run run, HistoryEntry lastEntry, int position) {
    List<HistoryEntry> pages = new ArrayList<>(List.of(lastEntry));
    while (lastEntry.hasCloseMailbox()
        && pages.size() <= position
        && pages.size() < MAX_PAGE_COUNT) {
      HistoryEntry previous = run.history.getEntry(position - pages.size(), false);
      if (!previous.getCloseMailbox().getHasMore()) {
        break;
      }
      pages.add(previous);
    }
    for (HistoryEntry page : pages.reversed()) {
      for (MailboxEvent event : History.getEvents(page)) {
        if (!Mailbox.isChildOutcomeName(event.getName())
            && run.mailbox.getEvent(event.getSequence()).getState() == EVENT_STATE_READ) {
          LastRead.Builder read = run.record.getLastReadBuilder();
          read.addSequences(event.getSequence())
              .setEventCount(read.getEventCount() + 1)
              .setDrainIncomplete(lastEntry.getCloseMailbox().getHasMore());
        }
      }
    }
    run.mailbox.unsealPayloads(LastReads.getRead(run).getSequencesList());
  }
}
