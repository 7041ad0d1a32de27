package dev.mailrun.simulator;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.wire.Envelope;
import dev.mailrun.cluster.wire.PeerFrame;
import dev.mailrun.engine.command.OutboxCommands;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.raft.Membership;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.replication.proto.EntryType;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.LogEntry;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.server.partition.EntryCompression;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.transport.peer.PeerChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Records the log entries of each delivery between runs from the Raft messages on the network, and
 * decides from them which partitions of a fork may refuse to serve.
 */
final class DeliveryRecord {
  /** An entry, and the slots of its partition at that time. */
  private record Position(SlotRange slots, long index) {}

  /** A fork that has {@code effect} without {@code cause} loses or repeats a delivery. */
  private record Dependency(Position effect, Position cause) {}

  private final Simulation simulation;
  private final Set<List<Long>> recordedEntryIds = new HashSet<>();
  private final List<Dependency> dependencies = new ArrayList<>();

  /** By the first slots of the sender and the receiver. */
  private final Map<List<Integer>, Position> lastReceptions = new HashMap<>();

  /** By group ID and log index. */
  private final Map<List<Long>, Membership> loggedMemberships = new HashMap<>();

  private List<ReplicaStatus> copiedReplicas = List.of();

  private DeliveryRecord(Simulation simulation) {
    this.simulation = simulation;
  }

  static DeliveryRecord startRecording(Simulation simulation) {
    var record = new DeliveryRecord(simulation);
    simulation.cluster.getNetwork().addFrameListener(record::recordFrame);
    return record;
  }

  /**
   * Runs {@code fork} for 3 s. The first call reads its logs, which grow only once all nodes have
   * replayed them.
   */
  void startFork(List<SimulatedNode> fork) {
    long startNanos = simulation.scheduler.getNowNanos();
    fork.forEach(SimulatedNode::start);
    if (copiedReplicas.isEmpty()) {
      simulation.scheduler.runUntil(
          () -> fork.stream().allMatch(DeliveryRecord::hasReplayed), Simulation.PROGRESS_TIMEOUT);
      List<ReplicaStatus> copies = fork.stream().flatMap(this::streamMemberCopies).toList();
      copiedReplicas = copies.stream().filter(copy -> !lacksSibling(copy, copies)).toList();
    }
    long elapsedNanos = simulation.scheduler.getNowNanos() - startNanos;
    simulation.scheduler.runFor(Duration.ofSeconds(3).minusNanos(elapsedNanos));
  }

  private static boolean hasReplayed(SimulatedNode node) {
    ClusterMember member = node.getMember();
    return member != null && !member.isReplaying();
  }

  /** A fork discards a copy whose node is no member in the copy's own log. */
  private Stream<ReplicaStatus> streamMemberCopies(SimulatedNode node) {
    int nodeId = Objects.requireNonNull(node.getMember()).getNodeId();
    return node.listReplicas().stream().filter(copy -> findLoggedMembers(copy).contains(nodeId));
  }

  /** A membership takes effect when it is logged, but {@code copy.voters()} is the applied one. */
  private List<Integer> findLoggedMembers(ReplicaStatus copy) {
    for (long index = copy.lastIndex(); index > copy.appliedIndex(); index--) {
      Membership membership = loggedMemberships.get(List.of((long) copy.groupId(), index));
      if (membership != null) {
        return membership.getMembers();
      }
    }
    return Stream.concat(copy.voters().stream(), copy.learners().stream()).toList();
  }

  /** A fork cannot use one half of a split if only an unsplit copy has the other half. */
  private static boolean lacksSibling(ReplicaStatus half, List<ReplicaStatus> copies) {
    for (ReplicaStatus parent : copies) {
      var coveredSlots = new BitSet();
      copies.stream()
          .filter(copy -> isPartOf(copy, parent))
          .forEach(part -> coveredSlots.set(part.slots().firstSlot(), part.slots().endSlot()));
      if (isPartOf(half, parent) && coveredSlots.cardinality() < parent.slots().size()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPartOf(ReplicaStatus part, ReplicaStatus parent) {
    return part.slots().overlaps(parent.slots()) && part.slots().size() < parent.slots().size();
  }

  /** Returns whether the fork started with the applied state of {@code replica}, and can use it. */
  boolean hasUsableCopy(ReplicaStatus replica) {
    return copiedReplicas.stream()
        .anyMatch(
            copy ->
                copy.slots().equals(replica.slots()) && copy.lastIndex() >= replica.appliedIndex());
  }

  /** Throws unless the partition of {@code runId} has only its own half of a delivery. */
  void checkRefusal(String runId) {
    if (!lacksCause(runId, copiedReplicas)) {
      throw new Violation(
          "fork", runId + " is not served, although no delivery is lost or repeated");
    }
  }

  private boolean lacksCause(String runId, List<ReplicaStatus> copies) {
    int slot = Slots.computeSlot(runId);
    for (Dependency dependency : dependencies) {
      if (streamCopiesWith(copies, dependency.effect())
              .anyMatch(copy -> copy.slots().contains(slot))
          && streamCopiesWith(copies, dependency.cause()).findAny().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static Stream<ReplicaStatus> streamCopiesWith(
      List<ReplicaStatus> copies, Position entry) {
    return copies.stream()
        .filter(copy -> copy.slots().overlaps(entry.slots()) && copy.lastIndex() >= entry.index());
  }

  private void recordFrame(MessageLite message) {
    if (!(message.getDefaultInstanceForType() instanceof PeerFrame) || !copiedReplicas.isEmpty()) {
      return;
    }
    try {
      for (Envelope envelope : PeerFrame.parseFrom(message.toByteString()).getMessagesList()) {
        if (envelope.getChannel() == PeerChannel.REPLICATION.getWireId()) {
          PeerBatch.parseFrom(envelope.getBody()).getMessagesList().forEach(this::recordAppend);
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a node has sent a malformed PeerBatch", e);
    }
  }

  private void recordAppend(GroupMessage message) {
    int groupId = message.getGroupId();
    long index = message.getAppend().getPreviousIndex();
    for (LogEntry entry : message.getAppend().getEntriesList()) {
      index++;
      if (entry.getType() == EntryType.ENTRY_TYPE_MEMBERSHIP) {
        loggedMemberships.put(List.of((long) groupId, index), Membership.decode(entry.getData()));
      } else if (groupId != Topology.CONTROLLER_GROUP_ID
          && entry.getType() == EntryType.ENTRY_TYPE_COMMAND
          && recordedEntryIds.add(List.of((long) groupId, index, entry.getTerm()))) {
        for (Command command : EntryCompression.parseEntry(entry.getData()).getCommandsList()) {
          recordCommand(groupId, index, command);
        }
      }
    }
  }

  private void recordCommand(int groupId, long index, Command command) {
    if (OutboxCommands.isOutboxCommand(command)) {
      var reception = new Position(findSlots(groupId), index);
      lastReceptions.put(
          List.of(command.getSenderSlot(), reception.slots().firstSlot()), reception);
      dependencies.add(new Dependency(reception, findAppliedPosition(command.getSenderSlot())));
    } else if (command.hasCompleteDelivery()) {
      var completion = new Position(findSlots(groupId), index);
      recordAnswer(completion, command.getCompleteDelivery().getResult());
      command
          .getCompleteDelivery()
          .getChildAnswersList()
          .forEach(answer -> recordAnswer(completion, answer.getResult()));
      if (command.getCompleteDelivery().hasReceiver()) {
        int receiverSlot = command.getCompleteDelivery().getReceiver().getFirstSlot();
        dependencies.add(new Dependency(completion, findAppliedPosition(receiverSlot)));
      }
    }
  }

  private void recordAnswer(Position completion, CommandResult answer) {
    Position reception =
        lastReceptions.get(List.of(completion.slots().firstSlot(), answer.getFirstSlot()));
    if (reception != null && answer.getLogPosition() != 0) {
      dependencies.add(new Dependency(completion, reception));
    }
  }

  private SlotRange findSlots(int groupId) {
    return streamReplicas(simulation.cluster.getNodes())
        .filter(replica -> replica.groupId() == groupId)
        .findAny()
        .orElseThrow()
        .slots();
  }

  private Position findAppliedPosition(int slot) {
    ReplicaStatus newest =
        streamReplicas(simulation.cluster.getNodes())
            .filter(replica -> replica.slots().contains(slot))
            .max(Comparator.comparingLong(ReplicaStatus::appliedIndex))
            .orElseThrow();
    return new Position(newest.slots(), newest.appliedIndex());
  }

  private static Stream<ReplicaStatus> streamReplicas(List<SimulatedNode> nodes) {
    return nodes.stream().flatMap(node -> node.listReplicas().stream());
  }
}
