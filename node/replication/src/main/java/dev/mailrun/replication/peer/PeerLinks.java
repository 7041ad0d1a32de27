package dev.mailrun.replication.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.fitness.PeerFitness;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.replication.recovery.IncarnationLedger;
import dev.mailrun.transport.DeadlineTimer;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects each turn's messages into one batch per peer, headed by the ledger's marks. */
public final class PeerLinks {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /**
   * How long a restarted node waits for peers that may know of a rollback. It counts from the first
   * answer, so that slow handshakes or a partition do not use it up.
   */
  private static final int WITNESS_TIMEOUT_TICKS = 4;

  private static final int REPUBLISH_TICKS = 10;

  /** A peer that is up sends its mark at least this often. */
  private static final int MAX_SILENT_TICKS = 2 * REPUBLISH_TICKS;

  /** A longer interval between two ticks is a pause, in which a peer could have run unnoticed. */
  private static final long MAX_TICK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final class Link {
    final DeadlineTimer deferralTimer;
    final List<GroupMessage> messages = new ArrayList<>();
    @Nullable SyncMark verifiedMark;

    /** The mark of an earlier incarnation of this node that the peer held, until it is offered. */
    @Nullable SyncMark earlierMark;

    boolean due;
    boolean handshakePending;
    boolean heardFrom;
    boolean diskNearlyFull;
    long admittedTick = Long.MIN_VALUE;
    long sentPosition = -1;

    Link(int nodeId) {
      deferralTimer =
          new DeadlineTimer(
              loop,
              () -> {
                markDue(nodeId);
                turns.requestPartialTurn();
              });
    }
  }

  public final IncarnationLedger ledger;
  public final PeerFitness fitness;

  /** Whether this node's disk is nearly full, which every batch tells its receiver. */
  public boolean diskNearlyFull;

  /** The value of {@code PeerBatch.rollback_suspected}. */
  public boolean rollbackSuspected;

  /** The value of {@code PeerBatch.sender_confirmed}. */
  public boolean diskConfirmed;

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final PeerMessenger messenger;
  private final Map<Integer, Link> links = new TreeMap<>();
  private final List<Integer> dueNodeIds = new ArrayList<>();

  /** When each peer last sent {@code rollback_suspected}, unless it has sent otherwise since. */
  private final Map<Integer, Long> suspicionTicksByNodeId = new TreeMap<>();

  private boolean lossUnsynced;
  private long tickCount;
  private long lastTickNanos;
  private long pauseEndTick = -1;
  private long witnessDeadlineTick = Long.MAX_VALUE;
  private int nearlyFullPeerCount;

  public PeerLinks(
      EventLoop loop,
      TurnScheduler turns,
      PeerMessenger messenger,
      IncarnationLedger ledger,
      PeerFitness fitness) {
    this.loop = loop;
    this.turns = turns;
    this.fitness = fitness;
    this.messenger = messenger;
    this.ledger = ledger;
  }

  public void send(int nodeId, GroupMessage message) {
    if (!lossUnsynced) {
      markDue(nodeId).messages.add(message);
    }
  }

  /** Sends a {@code message} that nothing waits for, with another one if possible. */
  public void sendDeferred(int nodeId, GroupMessage message) {
    if (!lossUnsynced) {
      getLink(nodeId).messages.add(message);
      deferBatch(nodeId);
    }
  }

  /** Half a linger covers the fsync after which a follower answers the entries of a turn. */
  private void deferBatch(int nodeId) {
    if (turns.getLingerNanos() == 0) {
      markDue(nodeId);
    } else {
      getLink(nodeId).deferralTimer.runWithin(turns.getLingerNanos() / 2);
    }
  }

  /** Sends this node's mark, deferred, to a peer that has not been sent its current value. */
  public void publishMark(int nodeId) {
    if (getLink(nodeId).sentPosition != ledger.getOwnMark().getPosition()) {
      deferBatch(nodeId);
    }
  }

  /** Repeats incomplete handshakes, and periodically the marks, which may have been lost. */
  public void tick(long nowNanos) {
    if (tickCount > 0 && nowNanos - lastTickNanos > MAX_TICK_INTERVAL_NANOS) {
      // The batches that waited during the pause are read until the next tick.
      pauseEndTick = tickCount + 1;
    }
    lastTickNanos = nowNanos;
    tickCount++;
    suspicionTicksByNodeId.values().removeIf(tick -> tick < tickCount - MAX_SILENT_TICKS);
    links.forEach(
        (nodeId, link) -> {
          if (tickCount % REPUBLISH_TICKS == 0) {
            link.sentPosition = -1;
          }
          if (link.handshakePending || (!link.heardFrom && tickCount <= witnessDeadlineTick)) {
            link.handshakePending = false;
            markDue(nodeId);
          }
        });
  }

  /** Returns whether {@code leader} has a majority that does not depend on a nearly full disk. */
  public boolean hasQuorumWithSpace(RaftNode leader) {
    if (diskNearlyFull || nearlyFullPeerCount == 0) {
      return !diskNearlyFull;
    }
    Membership membership = leader.getMembership();
    return membership.voters().stream().noneMatch(this::isPeerNearlyFull)
        || membership.isQuorum(
            id ->
                id == leader.getLeaderId()
                    || (!isPeerNearlyFull(id) && leader.isFollowerResponsive(id)));
  }

  private boolean isPeerNearlyFull(int nodeId) {
    Link link = links.get(nodeId);
    return link != null && link.diskNearlyFull;
  }

  public boolean hasAnyPeerAnswered() {
    return witnessDeadlineTick != Long.MAX_VALUE;
  }

  public boolean isRollbackOfAPeerSuspected() {
    return !suspicionTicksByNodeId.isEmpty();
  }

  /** Returns the current marks of this node and of the peers that are up, by node ID. */
  public Map<Integer, SyncMark> listCurrentMarks(int ownNodeId) {
    Map<Integer, SyncMark> marks = new TreeMap<>();
    marks.put(ownNodeId, ledger.getOwnMark());
    links.forEach(
        (nodeId, link) -> {
          SyncMark mark = ledger.getPeerMark(nodeId);
          if (mark != null && link.admittedTick >= tickCount - MAX_SILENT_TICKS) {
            marks.put(nodeId, mark);
          }
        });
    return marks;
  }

  /** Holds all output, since a peer discards its evidence once this node confirms it. */
  public void holdUntilSynced() {
    lossUnsynced = true;
  }

  public boolean hasUnsyncedLoss() {
    return lossUnsynced;
  }

  /** Notes that a batch with the ledger's record is durable. */
  public void onLedgerSynced() {
    lossUnsynced &= ledger.isDirty();
  }

  /**
   * Handles the marks of a batch, and returns whether its messages may be handled.
   *
   * @param onLoss receives the peer's mark of this node if the disk does not account for it
   */
  public boolean admit(int nodeId, PeerBatch batch, Consumer<SyncMark> onLoss)
      throws InvalidProtocolBufferException {
    if (batch.getFormatVersion() != FORMAT_VERSION) {
      throw new InvalidProtocolBufferException(
          "node %d uses replication format version %d; this release supports version %d"
              .formatted(nodeId, batch.getFormatVersion(), FORMAT_VERSION));
    }
    Link link = getLink(nodeId);
    SyncMark ownMark = batch.getReceiver();
    ledger.replaceIncarnationIfBehind(ownMark);
    boolean addressedToCurrent =
        !batch.hasReceiver()
            || ownMark.getIncarnationId() == ledger.getOwnMark().getIncarnationId();
    if (addressedToCurrent) {
      link.verifiedMark = null;
    } else if (!ownMark.equals(link.verifiedMark)) {
      if (!ledger.accountsFor(ownMark)) {
        onLoss.accept(ownMark);
      } else if (batch.getReceiverUninterrupted()) {
        ledger.offerConfirmation(ownMark, "node " + nodeId);
      }
      link.verifiedMark = ownMark;
      link.earlierMark = ownMark;
      markDue(nodeId);
    }
    // No client uses every node of a large cluster, so its evidence must spread.
    if (batch.getSenderConfirmed()
        && link.earlierMark != null
        && ledger.verification.isConfirmedByStateFile()) {
      ledger.offerConfirmation(link.earlierMark, "the state file and node " + nodeId);
      link.earlierMark = null;
    }
    boolean admitted = ledger.acceptSender(nodeId, batch) && addressedToCurrent;
    link.heardFrom = true;
    if (admitted) {
      link.admittedTick = tickCount;
    }
    if (batch.getRollbackSuspected()) {
      suspicionTicksByNodeId.put(nodeId, tickCount);
    } else if (!suspicionTicksByNodeId.isEmpty()) {
      suspicionTicksByNodeId.remove(nodeId);
    }
    if (admitted && batch.hasFitness()) {
      fitness.onReport(nodeId, batch.getFitness());
    } else {
      fitness.removePeer(nodeId);
    }
    witnessDeadlineTick = Math.min(witnessDeadlineTick, tickCount + WITNESS_TIMEOUT_TICKS);
    if (link.diskNearlyFull != batch.getDiskNearlyFull()) {
      link.diskNearlyFull = batch.getDiskNearlyFull();
      nearlyFullPeerCount += link.diskNearlyFull ? 1 : -1;
    }
    if (!admitted && !link.handshakePending) {
      link.handshakePending = true;
      markDue(nodeId);
    }
    return admitted && !isAwaitingWitness();
  }

  /** Without the wait, the first peer to answer could complete an election with a stale disk. */
  private boolean isAwaitingWitness() {
    return tickCount <= witnessDeadlineTick
        && links.entrySet().stream()
            .anyMatch(
                link -> !link.getValue().heardFrom && ledger.getPeerMark(link.getKey()) != null);
  }

  /** Sends the due batches. {@code awaited} becomes their field of that name. */
  public void flush(boolean awaited) {
    if (lossUnsynced) {
      return;
    }
    for (int nodeId : dueNodeIds) {
      messenger.send(
          nodeId, PeerChannel.REPLICATION, takeLastBatch(nodeId, getLink(nodeId), awaited));
    }
    dueNodeIds.clear();
  }

  /** Returns the link's messages as a batch, after queueing those that exceed one batch. */
  private PeerBatch takeLastBatch(int nodeId, Link link, boolean awaited) {
    PeerBatch.Builder batch =
        PeerBatch.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setSender(ledger.getOwnMark())
            .setFitness(fitness.createReport(nodeId))
            .setAwaited(awaited)
            .setDiskNearlyFull(diskNearlyFull)
            .setRollbackSuspected(rollbackSuspected)
            .setSenderConfirmed(diskConfirmed)
            .setReceiverUninterrupted(link.admittedTick > pauseEndTick);
    SyncMark peerMark = ledger.getPeerMark(nodeId);
    if (peerMark != null) {
      batch.setReceiver(peerMark);
    }
    if (link.verifiedMark != null) {
      batch.setVerified(link.verifiedMark);
    }
    long sizeBytes = 0;
    for (GroupMessage message : link.messages) {
      if (sizeBytes > 0 && sizeBytes + message.getSerializedSize() > MAX_BATCH_BYTES) {
        messenger.send(nodeId, PeerChannel.REPLICATION, batch.build());
        batch.clearMessages();
        sizeBytes = 0;
      }
      batch.addMessages(message);
      sizeBytes += message.getSerializedSize();
    }
    link.messages.clear();
    link.due = false;
    link.deferralTimer.cancel();
    link.sentPosition = ledger.getOwnMark().getPosition();
    return batch.build();
  }

  private Link markDue(int nodeId) {
    Link link = getLink(nodeId);
    if (!link.due) {
      link.due = true;
      dueNodeIds.add(nodeId);
    }
    return link;
  }

  private Link getLink(int nodeId) {
    return links.computeIfAbsent(nodeId, Link::new);
  }
}
