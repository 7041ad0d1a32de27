package dev.mailrun.cluster.control;

import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ControlMessage;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.transport.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/** Sends idempotent calls on the control channel, and repeats each until it gets a reply. */
final class CallClient {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final ControlChannel channel;
  private final Map<Long, Consumer<Reply>> callbacksById = new HashMap<>();
  private long lastCallId;

  /** A random {@code lastCallId} keeps a reply to an earlier process from matching. */
  CallClient(EventLoop loop, ControlChannel channel, long lastCallId) {
    this.loop = loop;
    this.channel = channel;
    this.lastCallId = lastCallId;
  }

  /** Runs {@code onReply} once: with the first reply, or after 5 s with one that has no kind. */
  void send(IntSupplier destination, Call.Builder call, Consumer<Reply> onReply) {
    send(destination, call, DEFAULT_TIMEOUT, onReply);
  }

  void send(IntSupplier destination, Call.Builder call, Duration timeout, Consumer<Reply> onReply) {
    callbacksById.put(++lastCallId, onReply);
    sendAttempt(
        destination, call.setId(lastCallId).build(), timeout.toNanos() / RETRY_INTERVAL_NANOS);
  }

  /** Calls each of {@code nodeIds}, and passes on the replies by node ID. */
  void sendToAll(
      Collection<Integer> nodeIds,
      IntFunction<Call.Builder> createCall,
      Consumer<Map<Integer, Reply>> onReplies) {
    sendToAll(nodeIds, createCall, DEFAULT_TIMEOUT, onReplies);
  }

  void sendToAll(
      Collection<Integer> nodeIds,
      IntFunction<Call.Builder> createCall,
      Duration timeout,
      Consumer<Map<Integer, Reply>> onReplies) {
    Map<Integer, Reply> replies = new TreeMap<>();
    int nodeCount = nodeIds.size();
    if (nodeCount == 0) {
      loop.execute(() -> onReplies.accept(replies));
    }
    for (int nodeId : nodeIds) {
      send(
          () -> nodeId,
          createCall.apply(nodeId),
          timeout,
          reply -> {
            replies.put(nodeId, reply);
            if (replies.size() == nodeCount) {
              replies.values().removeIf(r -> r.getKindCase() == Reply.KindCase.KIND_NOT_SET);
              onReplies.accept(replies);
            }
          });
    }
  }

  void onReply(Reply reply) {
    Consumer<Reply> callback = callbacksById.remove(reply.getId());
    if (callback != null) {
      callback.accept(reply);
    }
  }

  private void sendAttempt(IntSupplier destination, Call call, long remainingCount) {
    if (remainingCount == 0) {
      onReply(Reply.newBuilder().setId(call.getId()).build());
    } else if (callbacksById.containsKey(call.getId())) {
      channel.send(destination.getAsInt(), ControlMessage.newBuilder().setCall(call));
      loop.schedule(RETRY_INTERVAL_NANOS, () -> sendAttempt(destination, call, remainingCount - 1));
    }
  }
}
