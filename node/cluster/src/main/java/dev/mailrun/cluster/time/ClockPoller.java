package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Collects the clocks of all members of a cluster that is too large for each node to sample them,
 * and sends each member the agreement.
 *
 * <p>Any node's poll is valid, so the choice of the poller affects only the cost. When no result
 * arrives, about {@link #POLLERS_PER_PERIOD} nodes begin to poll in each period. Connecting to a
 * majority can take many polls, so each goes on while more members answer, until it gets a result.
 * One that reaches a majority goes on until it gets the result of a node with a lower ID. A result
 * refers to the member's own monotonic clock, so a later fault of the poller's clocks does not
 * affect it.
 */
final class ClockPoller {
  private static final int POLLERS_PER_PERIOD = 5;

  /** A poll of N members is repeated every N divided by this many ticks. */
  private static final int MEMBERS_PER_TICK = 100;

  private static final int MAX_POLL_TICKS = 3;

  private record Reply(ClockMessage message, PeerSample sample) {}

  private final int selfNodeId;
  private final PeerMessenger messenger;
  private final Map<Integer, Reply> repliesByNodeId = new TreeMap<>();

  /** The members that have answered since this node began to poll, however late. */
  private final Set<Integer> answeredNodeIds = new HashSet<>();

  private boolean hasNewAnswer;
  private boolean open;
  private boolean isPolling;
  private boolean hadMajority;
  private long tickCount;
  private long pollTick;
  private long resultTick = Integer.MIN_VALUE;

  ClockPoller(int selfNodeId, PeerMessenger messenger) {
    this.selfNodeId = selfNodeId;
    this.messenger = messenger;
  }

  /** Counts a tick, and sends {@code request} to all members if a poll is due. */
  void pollIfDue(ClockMembers members, ClockMessage.Builder request) {
    tickCount++;
    int periodTicks = Math.ceilDiv(members.getCount(), MEMBERS_PER_TICK);
    if (open || (isPolling && tickCount - pollTick < periodTicks)) {
      return;
    }
    if (!isPolling || !(hadMajority || hasNewAnswer)) {
      answeredNodeIds.clear();
      hadMajority = false;
      isPolling =
          tickCount - resultTick > periodTicks + MAX_POLL_TICKS && isOwnTick(members, periodTicks);
    }
    if (isPolling) {
      open = true;
      hasNewAnswer = false;
      pollTick = tickCount;
      ClockMessage message = request.setPoll(true).build();
      members.otherNodeIds().forEach(id -> messenger.sendNow(id, PeerChannel.CLOCK, message));
    }
  }

  private boolean isOwnTick(ClockMembers members, int periodTicks) {
    long rank = members.otherNodeIds().stream().filter(id -> id < selfNodeId).count();
    int cycleTicks = Math.ceilDiv(members.getCount() * periodTicks, POLLERS_PER_PERIOD);
    // Nodes that start together have equal tick counts, so their turns must span the whole cycle.
    return (rank * Math.ceilDiv(cycleTicks, members.getCount()) + tickCount) % cycleTicks == 0;
  }

  void onResult(int pollerId) {
    resultTick = tickCount;
    if (!hadMajority || pollerId < selfNodeId) {
      // Results of the open poll could stop the other poller too.
      isPolling = false;
      closePoll();
    }
  }

  void onAnswer(int nodeId) {
    hasNewAnswer |= isPolling && answeredNodeIds.add(nodeId);
  }

  /** Adds a reply to the open poll, if any, and returns whether all members have answered it. */
  boolean addReply(int nodeId, ClockMessage message, PeerSample sample, ClockMembers members) {
    if (open && members.otherNodeIds().contains(nodeId)) {
      repliesByNodeId.put(nodeId, new Reply(message, sample));
    }
    return open && repliesByNodeId.size() + 1 >= members.getCount();
  }

  /** Returns whether a poll is open and has a majority or has timed out. */
  boolean canEnd(ClockMembers members) {
    return open && (hasMajority(members) || tickCount + 1 - pollTick >= MAX_POLL_TICKS);
  }

  List<PeerSample> listSamples() {
    return repliesByNodeId.values().stream().map(Reply::sample).toList();
  }

  /** {@code uptime} is this machine's, and was read after every reply had arrived. */
  void sendResults(Agreement agreement, UptimeReading uptime) {
    resultTick = tickCount;
    repliesByNodeId.forEach(
        (nodeId, reply) ->
            messenger.send(nodeId, PeerChannel.CLOCK, createResult(reply, agreement, uptime)));
  }

  private static ClockMessage createResult(Reply reply, Agreement agreement, UptimeReading uptime) {
    return ClockMessage.newBuilder()
        .setVersion(SteadyClock.MESSAGE_VERSION)
        .setReply(true)
        .setPoll(true)
        .setBootId(uptime.bootId())
        .setUptimeNanos(uptime.uptimeNanos())
        .setTimeEpoch(reply.message.getTimeEpoch())
        .setSession(reply.message.getSenderSession())
        .setRequestTimeNanos(reply.message.getSenderTimeNanos())
        .setAgreement(
            agreement.toMessage(reply.message.getRequestTimeNanos(), reply.sample.receiveTime()))
        .build();
  }

  void endPoll(ClockMembers members) {
    hadMajority = hasMajority(members);
    closePoll();
  }

  /** A node whose clocks are interrupted during a poll leaves the next one to others. */
  void discardPoll() {
    isPolling &= !open;
    closePoll();
  }

  private void closePoll() {
    open = false;
    repliesByNodeId.clear();
  }

  private boolean hasMajority(ClockMembers members) {
    return repliesByNodeId.size() + 1 >= members.getQuorum();
  }
}
