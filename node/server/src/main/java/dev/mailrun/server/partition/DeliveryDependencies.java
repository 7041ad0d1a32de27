package dev.mailrun.server.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.engine.Policies;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.server.partition.format.DependencyMetadata;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of how far the logs of other partitions had come when they sent deliveries
 * to this one, or answered its deliveries and its lookups of receivers.
 *
 * <p>A fork resumes each partition from its newest copy. A sender's copy may then have a completed
 * delivery that the receiver's lacks, and nothing would repeat it. Or a receiver's copy may have
 * one that its sender would make again under another reference ID. After a fork, a partition
 * therefore serves only once {@link ForkVerifier} has found each of those partitions far enough.
 */
final class DeliveryDependencies {
  private static final int MIN_STATE_MACHINE_VERSION = 3;

  /** A position follows log time, so that a recovered partition passes its earlier positions. */
  private static final long POSITIONS_PER_MILLI = 1_000;

  private final NavigableMap<Integer, Long> positionsBySlot = new TreeMap<>();
  private long position;
  private long forkCount;
  private long forkPosition;
  private int unverifiedForkCount;

  DeliveryDependencies(ByteString metadata) {
    DependencyMetadata stored;
    try {
      stored = DependencyMetadata.parseFrom(metadata);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The metadata of a partition is malformed", e);
    }
    position = stored.getPosition();
    forkCount = stored.getForkCount();
    forkPosition = stored.getForkPosition();
    unverifiedForkCount = stored.getUnverifiedForkCount();
    for (int index = 0; index < stored.getDependencySlotsCount(); index++) {
      positionsBySlot.put(stored.getDependencySlots(index), stored.getDependencyPositions(index));
    }
  }

  long getPosition() {
    return position;
  }

  /** Returns no bytes before state machine version 3. */
  ByteString encodeMetadata() {
    return DependencyMetadata.newBuilder()
        .setPosition(position)
        .addAllDependencySlots(positionsBySlot.keySet())
        .addAllDependencyPositions(positionsBySlot.values())
        .setForkCount(forkCount)
        .setForkPosition(forkPosition)
        .setUnverifiedForkCount(unverifiedForkCount)
        .build()
        .toByteString();
  }

  /** Applies {@code header}, given the policy and log time that the engine has taken from it. */
  void beginEntry(CommandBatch header, PartitionPolicy policy, long logTime) {
    if (policy.getStateMachineVersion() < MIN_STATE_MACHINE_VERSION) {
      return;
    }
    if (Policies.getForkCount(policy) != forkCount) {
      forkCount = Policies.getForkCount(policy);
      forkPosition = position;
      unverifiedForkCount++;
    }
    if (unverifiedForkCount > 0
        && (header.getForkVerified()
            || policy.getForkAcceptsDataLoss()
            || positionsBySlot.isEmpty())) {
      unverifiedForkCount = 0;
      positionsBySlot.clear();
    }
    position = Math.max(position + 1, logTime * POSITIONS_PER_MILLI);
  }

  /** Returns the answer to a delivery, with the position of the current entry if there is one. */
  CommandResult addPosition(CommandResult answer, int firstSlot) {
    return position == 0
        ? answer
        : answer.toBuilder().setFirstSlot(firstSlot).setLogPosition(position).build();
  }

  /** Returns the answer to a lookup, with the position of the last applied entry. */
  QueryResult addPosition(QueryResult answer, int firstSlot) {
    return answer.hasReceiver()
        ? answer.toBuilder().setReceiver(addPosition(answer.getReceiver(), firstSlot)).build()
        : answer;
  }

  /** Returns a delivery with the position of the last applied entry, if there is one. */
  Command addPosition(Command delivery, int firstSlot) {
    return position == 0
        ? delivery
        : delivery.toBuilder().setSenderSlot(firstSlot).setSenderPosition(position).build();
  }

  void recordDelivery(Command delivery) {
    recordPosition(delivery.getSenderSlot(), delivery.getSenderPosition());
  }

  void recordCompletion(CompleteDelivery completion) {
    recordAnswer(completion.getResult());
    recordAnswer(completion.getReceiver());
    completion.getChildAnswersList().forEach(answer -> recordAnswer(answer.getResult()));
  }

  void recordAnswer(CommandResult answer) {
    recordPosition(answer.getFirstSlot(), answer.getLogPosition());
  }

  private void recordPosition(int firstSlot, long otherPosition) {
    // Before version 3 this log counts no forks, so it would take an old one for a new one.
    if (position != 0 && otherPosition != 0) {
      positionsBySlot.merge(firstSlot, otherPosition, Math::max);
    }
  }

  /** Returns whether the log has the latest fork of a cluster with {@code mapPolicy}. */
  boolean hasAppliedFork(PartitionPolicy mapPolicy) {
    return forkCount >= Policies.getForkCount(mapPolicy);
  }

  /** Returns whether another partition may lack its half of a delivery. */
  boolean isUnverified(PartitionPolicy mapPolicy) {
    return unverifiedForkCount > 0 || (!hasAppliedFork(mapPolicy) && !positionsBySlot.isEmpty());
  }

  /**
   * A partition keeps only the position of its latest fork, which hides what an earlier one lost.
   */
  boolean isVerifiable() {
    return unverifiedForkCount == 1;
  }

  long getForkPosition() {
    return forkPosition;
  }

  /** Returns the first slot and position of the first dependency from {@code slot} on, or null. */
  Map.@Nullable Entry<Integer, Long> findDependency(int slot) {
    return positionsBySlot.ceilingEntry(slot);
  }
}
