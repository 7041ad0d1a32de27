package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.TaskTokens;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The leaders that have recently begun their terms, and wait for this worker to reclaim tasks. */
final class LeaderAnnouncements {
  /** Within this time a deposed leader steps down, or its connection times out. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(7);

  /** A notice of the kind {@code KIND_LEADERSHIP_STARTED}, and the session that delivered it. */
  record Announcement(NodeSession session, TaskNotice notice, long receivedNanos) {
    /** Returns whether this leader serves the run of {@code task}, and has not assigned it. */
    boolean supersedes(ActiveTask task) {
      TaskToken token = task.getLastToken();
      return covers(task)
          && TaskTokens.isAfter(notice.getToken(), token.getPartitionId(), token.getTerm());
    }

    boolean covers(ActiveTask task) {
      int slot = task.getSlot();
      return slot >= notice.getFirstSlot() && slot < notice.getEndSlot();
    }
  }

  private final ArrayDeque<Announcement> recent = new ArrayDeque<>();
  private final List<Announcement> unreported = new ArrayList<>();

  void add(Announcement announcement) {
    recent.add(announcement);
    unreported.add(announcement);
  }

  Iterable<Announcement> getRecent() {
    return recent;
  }

  void onTick(long nowNanos) {
    while (!recent.isEmpty() && nowNanos - recent.getFirst().receivedNanos() > RETENTION_NANOS) {
      unreported.remove(recent.removeFirst());
    }
  }

  /** Reports to each leader that serves none of {@code unreclaimedTasks}. */
  void sendReports(Collection<ActiveTask> unreclaimedTasks) {
    for (var iterator = unreported.iterator(); iterator.hasNext(); ) {
      Announcement announcement = iterator.next();
      if (unreclaimedTasks.stream().noneMatch(announcement::covers)) {
        iterator.remove();
        announcement.session().reportReclaimed(announcement.notice().getToken());
      }
    }
  }
}
