package dev.mailrun.replication.group;

import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.log.DurableGroupState;
import dev.mailrun.replication.proto.GroupMessage;
import org.jspecify.annotations.Nullable;

/** What the parts of a {@code Group} may use of it: its log and its current Raft core. */
public interface RaftMember {
  DurableGroupState getDurableState();

  @Nullable RaftNode getRaft();

  /** Notes that the store no longer needs the entries up to {@code index}, once it is flushed. */
  void onStored(long index);

  /** Returns the core if this member leads. */
  default @Nullable RaftNode getLeader() {
    RaftNode raft = getRaft();
    return raft != null && raft.isLeader() ? raft : null;
  }

  /** Returns the leader of the current term, or 0 if it is unknown. */
  default int getLeaderId() {
    RaftNode raft = getRaft();
    return raft == null ? 0 : raft.getLeaderId();
  }

  default GroupMessage.Builder createMessage() {
    DurableGroupState durable = getDurableState();
    return GroupMessage.newBuilder()
        .setGroupId(durable.groupId)
        .setTerm(durable.getHardState().term());
  }
}
