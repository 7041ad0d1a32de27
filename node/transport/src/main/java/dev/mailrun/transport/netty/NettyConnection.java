package dev.mailrun.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop.ScheduledTask;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Connection} on a Netty channel. It is open once the peer's preamble has arrived. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through exceptionCaught.
final class NettyConnection extends ChannelInboundHandlerAdapter
    implements Connection, FrameMemory.Holder {
  static final int HIGH_WATER_MARK_BYTES = 2 << 20;

  /** Covers name resolution, the TCP and TLS handshakes and the preamble. */
  private static final long OPEN_TIMEOUT_SECONDS = 10;

  private static final Logger logger = LoggerFactory.getLogger(NettyConnection.class);

  private final NettyEventLoop loop;
  private final ConnectionHandler handler;
  private final FrameEncoder encoder;
  private final FrameDecoder decoder;
  private final @Nullable FrameMemory outputMemory;
  private final ScheduledTask openTimeout;
  private final List<ByteBuf> earlyFrames = new ArrayList<>();
  private Runnable addressFailureListener = () -> {};
  private long earlyByteCount;
  private @Nullable Channel channel;
  private boolean open;
  private boolean closed;
  private boolean reading = true;

  /** Without {@code outputMemory}, only the handler limits the unsent frames. */
  NettyConnection(
      NettyEventLoop loop,
      ConnectionHandler handler,
      FrameEncoder encoder,
      FrameMemory memory,
      @Nullable FrameMemory outputMemory) {
    this.outputMemory = outputMemory;
    this.loop = loop;
    this.handler = handler;
    this.encoder = encoder;
    this.decoder = new FrameDecoder(memory, this);
    this.openTimeout = loop.schedule(SECONDS.toNanos(OPEN_TIMEOUT_SECONDS), this::timeOut);
  }

  @Override
  public void send(MessageLite frame) {
    if (closed) {
      return;
    }
    ByteBuf bytes = encoder.encodeFrame(frame);
    if (open && channel != null) {
      writeFrame(channel, bytes);
    } else {
      earlyByteCount += bytes.readableBytes();
      earlyFrames.add(bytes);
    }
  }

  private void writeFrame(Channel openChannel, ByteBuf bytes) {
    int byteCount = bytes.readableBytes();
    ChannelFuture write =
        openChannel
            .writeAndFlush(bytes)
            .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    FrameMemory memory = outputMemory;
    if (memory != null && !write.isDone()) {
      write.addListener(result -> memory.releasePart(this, byteCount));
      memory.reserve(this, byteCount);
    }
  }

  @Override
  public boolean isWritable() {
    return (open && channel != null)
        ? channel.isWritable()
        : earlyByteCount < HIGH_WATER_MARK_BYTES;
  }

  @Override
  public long getRetransmissionCount() {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? socket.tcpInfo().totalRetrans()
        : 0;
  }

  @Override
  public boolean isHandshakeQueued() {
    return !open && channel != null && HandshakeLimiter.isQueued(channel);
  }

  @Override
  public void setReading(boolean enabled) {
    reading = enabled;
    if (open && channel != null) {
      channel.config().setAutoRead(enabled);
    }
  }

  @Override
  public void close() {
    closeWithCause(null);
  }

  @Override
  public void evict() {
    closeWithCause(
        new IOException("Partly transferred frames exceed the memory limit of the network"));
    if (channel != null) {
      Channels.abortChannel(channel);
    }
  }

  /** Sets the action of {@link #avoidAddress}, which a close before the opening also takes. */
  void setAddressFailureListener(Runnable listener) {
    addressFailureListener = listener;
  }

  @Override
  public void avoidAddress() {
    addressFailureListener.run();
  }

  boolean isClosed() {
    return closed;
  }

  void closeWithCause(@Nullable Throwable cause) {
    if (closed) {
      return;
    }
    closed = true;
    if (!open) {
      avoidAddress();
    }
    openTimeout.cancel();
    decoder.releaseFrame();
    earlyFrames.forEach(ByteBuf::release);
    earlyFrames.clear();
    if (channel != null) {
      logger.debug("Closing the connection with {}", channel.remoteAddress(), cause);
      channel.close();
    }
    loop.execute(() -> handler.onClose(this, cause));
  }

  private void timeOut() {
    closeWithCause(
        new SocketTimeoutException("No handshake within " + OPEN_TIMEOUT_SECONDS + " seconds"));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(encoder.encodePreamble(), context.voidPromise());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      if (!open && !closed && decoder.readPreamble(input)) {
        completeOpening(context.channel());
      }
      byte[] frame;
      while (open && !closed && (frame = decoder.readFrame(input)) != null) {
        handler.onFrame(this, frame);
      }
      if (!closed && decoder.hasPartialFrame()) {
        handler.onPartialFrame(this);
      }
    } catch (ProtocolException | InvalidProtocolBufferException malformed) {
      closeWithCause(malformed);
    } catch (Throwable failure) {
      closeWithCause(failure);
      if (failure instanceof Error || handler.isFailureFatal()) {
        loop.reportFailure(failure);
      } else {
        logger.error("A frame from {} failed", context.channel().remoteAddress(), failure);
      }
    } finally {
      input.release();
    }
  }

  private void completeOpening(Channel openChannel) {
    boolean wasWritable = isWritable();
    openTimeout.cancel();
    open = true;
    earlyFrames.forEach(frame -> openChannel.write(frame, openChannel.voidPromise()));
    earlyFrames.clear();
    openChannel.flush();
    setReading(reading);
    handler.onOpen(this);
    if (!wasWritable) {
      loop.execute(this::notifyIfWritable);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // Netty fires this event inside a flush, which may be inside the handler's own call to send.
    if (context.channel().isWritable()) {
      loop.execute(this::notifyIfWritable);
    }
  }

  private void notifyIfWritable() {
    if (!closed && isWritable()) {
      handler.onWritable(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithCause(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeWithCause(cause);
  }
}
