package dev.mailrun.replication.host;

import dev.mailrun.replication.group.Applier;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the application of the entries that were committed before a restart but had not reached
 * the flushed store. It needs no peer. Until it ends the node's replicas vote but do not campaign,
 * so that a peer which can serve at once wins instead (journal/restart.md).
 */
final class StartupReplay {
  private static final Logger LOG = LoggerFactory.getLogger(StartupReplay.class);

  private record Target(Group group, long commitIndex) {
    boolean isReached() {
      Applier applier = group.getApplier();
      return applier == null || applier.getAppliedIndex() >= commitIndex;
    }
  }

  private final HostContext context;
  private final GroupTable groups;
  private final List<Target> targets = new ArrayList<>();
  private long startNanos;

  StartupReplay(HostContext context, GroupTable groups) {
    this.context = context;
    this.groups = groups;
  }

  /** Begins with the groups that the host has just restored. */
  void start() {
    startNanos = context.getNanoTime();
    for (Group group : groups.values()) {
      targets.add(new Target(group, group.durable.getCommitIndex()));
      Applier applier = group.getApplier();
      if (applier != null) {
        applier.requireExecution(group.durable.getCommitIndex());
      }
    }
    context.replaying = !targets.stream().allMatch(Target::isReached);
  }

  /** Ends the replay if every group has reached its target. It is called once per turn. */
  void advance() {
    if (context.replaying && targets.stream().allMatch(Target::isReached)) {
      LOG.info("Replayed the log in {} ms", (context.getNanoTime() - startNanos) / 1_000_000);
      context.replaying = false;
      groups.values().forEach(Group::onReplayEnd);
      context.markStatusChanged();
    }
  }
}
