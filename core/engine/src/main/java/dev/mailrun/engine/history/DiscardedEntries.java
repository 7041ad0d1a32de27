package dev.mailrun.engine.history;

import dev.mailrun.engine.format.DiscardedPage;
import dev.mailrun.engine.format.ResetState;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredReset;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.protocol.HistoryBlockContent;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResetDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries that resets have discarded. They are kept for as long as the rest of the history. */
public final class DiscardedEntries {
  private static final int MAX_RESET_COUNT = 32;

  private DiscardedEntries() {}

  /**
   * Stores {@code reset} with its {@code entries}, in place of the oldest if there are too many.
   */
  public static void addReset(
      RunRecord.Builder record,
      PayloadStore payloads,
      StoredReset.Builder reset,
      List<HistoryEntry> entries) {
    HistoryBlockContent.Builder page = HistoryBlockContent.newBuilder();
    long pageBytes = 0;
    for (int index = 0; index < entries.size(); index++) {
      page.addEntries(entries.get(index));
      pageBytes += entries.get(index).getSerializedSize();
      if (pageBytes >= Limits.PAGE_BYTES || index == entries.size() - 1) {
        reset
            .addPagesBuilder()
            .setEntryCount(page.getEntriesCount())
            .setContent(
                payloads.store(Payload.newBuilder().setData(page.build().toByteString()).build()));
        page.clear();
        pageBytes = 0;
      }
    }
    ResetState.Builder state = record.getResetBuilder().addResets(reset);
    if (state.getResetsCount() > MAX_RESET_COUNT) {
      releaseData(state.getResets(0), payloads);
      state.removeResets(0);
    }
  }

  /** Returns the reset with {@code number}, or null if its entries are not retained. */
  public static @Nullable StoredReset findReset(RunRecord.Builder record, int number) {
    return listRetained(record).stream()
        .filter(reset -> reset.getDescription().getNumber() == number)
        .findFirst()
        .orElse(null);
  }

  /** Returns the discarded entries from {@code firstIndex} to the end of their page. */
  public static List<HistoryEntry> readPage(
      StoredReset reset, int firstIndex, PayloadStore payloads) {
    int index = firstIndex;
    for (DiscardedPage page : reset.getPagesList()) {
      if (index < page.getEntryCount()) {
        return StoredMessages.parse(
                HistoryBlockContent.parser(), payloads.load(page.getContent()).getData())
            .getEntriesList()
            .subList(index, page.getEntryCount());
      }
      index -= page.getEntryCount();
    }
    return List.of();
  }

  public static List<ResetDescription> describeResets(
      RunRecord.Builder record, PayloadStore payloads) {
    return !record.hasReset()
        ? List.of()
        : listRetained(record).stream()
            .map(
                reset ->
                    reset.getDescription().toBuilder()
                        .setFailure(payloads.loadFailure(reset.getFailure()))
                        .build())
            .toList();
  }

  /** Deletes the entries and failures. The request tokens stay, for delayed attempts. */
  static void deleteAll(RunRecord.Builder record, PayloadStore payloads) {
    for (int index = 0; index < record.getResetOrBuilder().getResetsCount(); index++) {
      StoredReset.Builder reset = record.getResetBuilder().getResetsBuilder(index);
      releaseData(reset.build(), payloads);
      reset.clearFailure().clearPages();
    }
  }

  private static List<StoredReset> listRetained(RunRecord.Builder record) {
    return record.getResetOrBuilder().getResetsList().stream()
        .filter(StoredReset::hasFailure)
        .toList();
  }

  private static void releaseData(StoredReset reset, PayloadStore payloads) {
    payloads.release(reset.getFailure());
    reset.getPagesList().forEach(page -> payloads.release(page.getContent()));
  }
}
