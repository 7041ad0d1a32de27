package dev.mailrun.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;

/**
 * Processes TLS handshakes between a loop's other work, so that a burst of connections cannot delay
 * consensus traffic or heartbeats. Those of a listening port get a quarter of the loop's time. It
 * is confined to the loop.
 *
 * <p>The input of a handshake is queued and processed in short time slices. A handshake that has
 * begun goes first, because its client may have sent a request already. The newest input follows,
 * because the clients of older input are the most likely to have timed out. Input is discarded
 * unprocessed if its connection closes first. An outgoing connection has no input at first, so its
 * activation is queued, on which the TLS handler generates its keys.
 */
public final class HandshakeLimiter {
  static final int MAX_WAITING_CONNECTIONS = 2_048;
  static final int MAX_QUEUED_BYTES = 8 << 10;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);
  private static final int DELAY_PER_SLICE_DURATION = 3;

  /** After class loading or a process pause, neither handshakes nor other work wait for longer. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(30);

  /** Netty's handshake timeout of 10 s must not close a connection that has sent its request. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(8);

  private final EventLoop loop;
  private final long maxDelayNanos;
  private final int maxWaitingCount;
  private final SequencedSet<InputQueue> newQueues = new LinkedHashSet<>();
  private final SequencedSet<InputQueue> begunQueues = new LinkedHashSet<>();
  private long nextSliceNanos;
  private boolean sliceScheduled;

  public HandshakeLimiter(EventLoop loop) {
    this(loop, MAX_DELAY_NANOS, MAX_WAITING_CONNECTIONS);
  }

  private HandshakeLimiter(EventLoop loop, long maxDelayNanos, int maxWaitingCount) {
    this.loop = loop;
    this.maxDelayNanos = maxDelayNanos;
    this.maxWaitingCount = maxWaitingCount;
    this.nextSliceNanos = loop.getNanoTime();
  }

  /** Orders and bounds handshakes, which get half of a busy loop and all of an idle one. */
  public static HandshakeLimiter createWithoutDelay(EventLoop loop, int maxWaitingCount) {
    return new HandshakeLimiter(loop, 0, maxWaitingCount);
  }

  /** Adds server-side TLS to the empty pipeline of an accepted {@code channel}. */
  public void addTlsHandlers(Channel channel, SslContext context) {
    SslHandler tls = context.newHandler(channel.alloc());
    channel.pipeline().addLast(createHandler(channel, tls.handshakeFuture()), tls);
  }

  /** Adds client-side {@code tls} to the empty pipeline of a {@code channel} that will connect. */
  void addClientTlsHandlers(Channel channel, SslHandler tls) {
    channel.pipeline().addLast(createClientHandler(channel, tls.handshakeFuture()), tls);
  }

  ChannelHandler createHandler(Channel channel, Future<?> handshake) {
    return new InputQueue(channel, handshake);
  }

  ChannelHandler createClientHandler(Channel channel, Future<?> handshake) {
    return new ClientInputQueue(channel, handshake);
  }

  /** Returns whether the next step in the handshake of {@code channel} waits for a slice. */
  static boolean isQueued(Channel channel) {
    InputQueue queue = channel.pipeline().get(InputQueue.class);
    return queue != null && queue.getWaitingQueues().contains(queue);
  }

  private int countWaitingQueues() {
    return newQueues.size() + begunQueues.size();
  }

  private void scheduleSlice() {
    if (!sliceScheduled && countWaitingQueues() > 0) {
      sliceScheduled = true;
      long nowNanos = loop.getNanoTime();
      long delayNanos = Math.max(0, nextSliceNanos - nowNanos);
      loop.schedule(delayNanos, () -> runSlice(nowNanos + delayNanos));
    }
  }

  /** A slice grows with the work that has made it late, so handshakes keep their share of time. */
  private void runSlice(long dueNanos) {
    long startNanos = loop.getNanoTime();
    long earnedNanos =
        (startNanos - dueNanos) / (maxDelayNanos == 0 ? 1 : DELAY_PER_SLICE_DURATION);
    long sliceNanos = Math.clamp(earnedNanos, SLICE_NANOS, MAX_DELAY_NANOS);
    long durationNanos = 0;
    while (durationNanos < sliceNanos && countWaitingQueues() > 0) {
      if (begunQueues.isEmpty()) {
        newQueues.removeLast().beginHandshake();
      } else {
        begunQueues.removeFirst().forwardInput();
      }
      durationNanos = loop.getNanoTime() - startNanos;
    }
    long delayNanos = Math.min(DELAY_PER_SLICE_DURATION * durationNanos, maxDelayNanos);
    nextSliceNanos = startNanos + durationNanos + delayNanos;
    sliceScheduled = false;
    scheduleSlice();
  }

  /** Precedes the TLS handler of one connection, and removes itself after the handshake. */
  private class InputQueue extends ChannelInboundHandlerAdapter {
    final Channel channel;
    private final Future<?> handshake;
    private final Queue<ByteBuf> buffers = new ArrayDeque<>();
    private final long openedNanos = loop.getNanoTime();
    private int byteCount;
    private boolean begun;
    private boolean inputEnded;

    InputQueue(Channel channel, Future<?> handshake) {
      this.channel = channel;
      this.handshake = handshake;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var buffer = (ByteBuf) message;
      buffers.add(buffer);
      byteCount += buffer.readableBytes();
      // Below the limit, reading continues in order to detect a close by the client.
      channel.config().setAutoRead(byteCount < MAX_QUEUED_BYTES);
      waitForSlice();
    }

    void waitForSlice() {
      getWaitingQueues().addLast(this);
      if (countWaitingQueues() > maxWaitingCount) {
        var unused = (newQueues.isEmpty() ? begunQueues : newQueues).removeFirst().channel.close();
      }
      scheduleSlice();
    }

    /** On a port that allows half-closure, the end of the input follows the queued input. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (!(event instanceof ChannelInputShutdownEvent)) {
        context.fireUserEventTriggered(event);
      } else if (hasBegunWithInput()) {
        inputEnded = true;
      } else {
        var unused = channel.close();
      }
    }

    /** The TLS handler would request more input, although reading is paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      getWaitingQueues().remove(this);
      buffers.forEach(ByteBuf::release);
      buffers.clear();
    }

    boolean hasBegunWithInput() {
      return begun && !buffers.isEmpty();
    }

    SequencedSet<InputQueue> getWaitingQueues() {
      return begun ? begunQueues : newQueues;
    }

    void beginHandshake() {
      begun = true;
      if (loop.getNanoTime() - openedNanos > MAX_WAIT_NANOS) {
        var unused = channel.close();
      } else {
        activateTlsHandler();
        forwardInput();
      }
    }

    /** That of an accepted connection is active from the start. */
    void activateTlsHandler() {}

    void forwardInput() {
      ChannelHandlerContext context = channel.pipeline().context(this);
      byteCount = 0;
      channel.config().setAutoRead(true);
      while (!buffers.isEmpty()) {
        context.fireChannelRead(buffers.remove());
      }
      context.fireChannelReadComplete();
      if (inputEnded && handshake.isSuccess()) {
        context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      } else if (inputEnded) {
        var unused = channel.close();
      }
      if (handshake.isSuccess() && !context.isRemoved()) {
        channel.pipeline().remove(this);
      }
    }
  }

  private final class ClientInputQueue extends InputQueue {
    ClientInputQueue(Channel channel, Future<?> handshake) {
      super(channel, handshake);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      waitForSlice();
    }

    @Override
    void activateTlsHandler() {
      channel.pipeline().context(this).fireChannelActive();
    }

    /** The server's last bytes tell the TLS handler why the connection failed. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (hasBegunWithInput()) {
        forwardInput();
      }
      context.fireChannelInactive();
    }
  }
}
