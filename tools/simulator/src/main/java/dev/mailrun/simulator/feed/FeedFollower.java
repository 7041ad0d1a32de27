package dev.mailrun.simulator.feed;

import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.feed.FeedCursor;
import dev.mailrun.protocol.feed.FeedPage;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Follows one shard of the change feed, and starts again at its oldest change after an expiry. */
public final class FeedFollower {
  /** A cursor that the follower had when it had received {@code changeCount} changes. */
  public record Mark(FeedCursor cursor, int changeCount) {}

  private static final long WAIT_MILLIS = 1_000;

  public final ChangeFilter filter;
  public final List<Change> changes = new ArrayList<>();
  public final List<Mark> marks = new ArrayList<>();
  private final Scheduler scheduler;
  private final FeedClient client;
  private final Latency pause;
  private final SplittableRandom random;
  private int expiryCount;
  private boolean isStopped;

  /** Starts to follow, with {@code pause} between two pages. */
  public FeedFollower(
      Scheduler scheduler,
      FeedClient client,
      ChangeFilter filter,
      Latency pause,
      SplittableRandom random) {
    this.scheduler = scheduler;
    this.client = client;
    this.filter = filter;
    this.pause = pause;
    this.random = random;
    readPage();
  }

  public @Nullable FeedCursor getCursor() {
    return marks.isEmpty() ? null : marks.getLast().cursor();
  }

  public int getExpiryCount() {
    return expiryCount;
  }

  /** Stops following, and reads the remaining changes. */
  public void finish() {
    isStopped = true;
    FeedClient.Contents rest = client.readToEnd(filter, getCursor());
    if (rest.expired()) {
      restart();
      rest = client.readToEnd(filter, null);
    }
    changes.addAll(rest.changes());
  }

  private void readPage() {
    if (!isStopped) {
      client.readPage(filter, getCursor(), WAIT_MILLIS, this::addPage);
    }
  }

  private void addPage(@Nullable FeedPage page) {
    if (isStopped) {
      return;
    }
    if (page == null) {
      restart();
    } else {
      changes.addAll(page.changes());
      marks.add(
          new Mark(
              FeedCursor.decode(page.cursor().encode(), page.cursor().shard()), changes.size()));
    }
    scheduler.schedule(pause.draw(random), this::readPage);
  }

  private void restart() {
    expiryCount++;
    changes.clear();
    marks.clear();
  }
}
