package dev.mailrun.engine.item;

import dev.mailrun.engine.format.ReplyPage;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredPayload;
import dev.mailrun.engine.format.StoredReplies;
import dev.mailrun.engine.format.StoredRepliesOrBuilder;
import dev.mailrun.protocol.Payload;

/**
 * The replies of a run, by number. The last page is in the record, so a run with few replies has no
 * further key. An earlier page is written once. Replies are removed from the front.
 */
public final class ReplyList {
  private static final int PAGE_SIZE = 8;

  private final RunRecord.Builder record;
  private final RunItems items;
  private final PayloadStore payloads;

  public ReplyList(RunRecord.Builder record, RunItems items, PayloadStore payloads) {
    this.record = record;
    this.items = items;
    this.payloads = payloads;
  }

  /** Returns whether a page of {@code record} has a key of its own. */
  public static boolean hasStoredPages(RunRecord.Builder record) {
    StoredRepliesOrBuilder state = record.getRepliesOrBuilder();
    return state.getRemovedCount() < state.getCount() - state.getLastPage().getRepliesCount();
  }

  /** Appends {@code reply}, and returns its number. */
  public long add(Payload reply) {
    StoredReplies.Builder state = record.getRepliesBuilder();
    if (state.getLastPage().getRepliesCount() == PAGE_SIZE) {
      if (state.getRemovedCount() < state.getCount()) {
        items.put(
            RunItems.Kind.REPLY_PAGE,
            toPageNumber(state.getCount()),
            state.getLastPage().toByteArray());
      }
      state.clearLastPage();
    }
    state.getLastPageBuilder().addReplies(payloads.store(reply));
    return state.setCount(state.getCount() + 1).getCount();
  }

  /** Returns a reply that is not removed. */
  public Payload load(long number) {
    return payloads.load(get(number));
  }

  /** Removes the first reply that remains. */
  public void removeFirst() {
    StoredReplies.Builder state = record.getRepliesBuilder();
    long number = state.getRemovedCount() + 1;
    payloads.release(get(number));
    if (isInLastPage(number)) {
      state
          .getLastPageBuilder()
          .setReplies(toPageIndex(number), StoredPayload.getDefaultInstance());
    } else if (toPageIndex(number) == PAGE_SIZE - 1) {
      items.delete(RunItems.Kind.REPLY_PAGE, toPageNumber(number));
    }
    state.setRemovedCount(number);
  }

  private StoredPayload get(long number) {
    ReplyPage page =
        isInLastPage(number)
            ? record.getRepliesOrBuilder().getLastPage()
            : StoredMessages.parse(
                ReplyPage.parser(), items.get(RunItems.Kind.REPLY_PAGE, toPageNumber(number)));
    return page.getReplies(toPageIndex(number));
  }

  private boolean isInLastPage(long number) {
    return toPageNumber(number) == toPageNumber(record.getRepliesOrBuilder().getCount());
  }

  private static long toPageNumber(long number) {
    return (number - 1) / PAGE_SIZE;
  }

  private static int toPageIndex(long number) {
    return (int) ((number - 1) % PAGE_SIZE);
  }
}
