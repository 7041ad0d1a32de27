package dev.mailrun.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;

/**
 * Keeps a client's close_notify from the TLS handler until its requests are answered, because
 * Netty's OpenSSL engine closes its output when it reads one.
 *
 * <p>TLS 1.3 encrypts the type of a record, but a close_notify is always the last one. So this
 * handler withholds the last byte of the input until more input follows or no answer is pending.
 */
final class CloseNotifyDelay extends ChannelInboundHandlerAdapter {
  private static final int NO_BYTE = -1;
  private static final int RECORD_HEADER_BYTES = 5;
  private static final int RECORD_LENGTH_OFFSET = 3;

  /** The content type and the version with which a record of application data begins. */
  private static final int APPLICATION_DATA_PREFIX = 0x17_03_03;

  private final Channel channel;
  private final SslHandler tls;
  private int withheldByte = NO_BYTE;
  private boolean inputEnded;

  private CloseNotifyDelay(Channel channel, SslHandler tls) {
    this.channel = channel;
    this.tls = tls;
  }

  static void addBeforeTlsHandler(Channel channel) {
    ChannelPipeline pipeline = channel.pipeline();
    SslHandler tls = pipeline.get(SslHandler.class);
    pipeline.addBefore(pipeline.context(tls).name(), null, new CloseNotifyDelay(channel, tls));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    if (!input.isReadable()
        || (withheldByte == NO_BYTE && isOneRecord(input) && !isAnswerPending())) {
      context.fireChannelRead(input);
      return;
    }
    forwardByte(context);
    int lastIndex = input.writerIndex() - 1;
    withheldByte = input.getUnsignedByte(lastIndex);
    context.fireChannelRead(input.writerIndex(lastIndex));
    if (!isAnswerPending()) {
      forwardByte(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && withheldByte != NO_BYTE) {
      inputEnded = true;
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    context.fireChannelRegistered();
    scheduleRelease();
  }

  /**
   * Releases the withheld input in a task of its own, because the TLS handler may be the caller.
   */
  void scheduleRelease() {
    if (withheldByte != NO_BYTE) {
      channel.eventLoop().execute(this::releaseInput);
    }
  }

  private void releaseInput() {
    if (withheldByte == NO_BYTE || !channel.isOpen() || isAnswerPending()) {
      return;
    }
    ChannelHandlerContext context = channel.pipeline().context(this);
    forwardByte(context);
    context.fireChannelReadComplete();
    if (inputEnded) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }

  private void forwardByte(ChannelHandlerContext context) {
    if (withheldByte != NO_BYTE) {
      ByteBuf input = context.alloc().buffer(1).writeByte(withheldByte);
      withheldByte = NO_BYTE;
      context.fireChannelRead(input);
    }
  }

  /** Before the {@link ConnectionHandover}, any input after the handshake may be a request. */
  private boolean isAnswerPending() {
    HttpConnection connection = channel.pipeline().get(HttpConnection.class);
    return connection == null ? tls.handshakeFuture().isSuccess() : connection.isAnswerPending();
  }

  /** One record cannot be both a request and a close_notify, so it needs no second read. */
  private static boolean isOneRecord(ByteBuf input) {
    return input.readableBytes() > RECORD_HEADER_BYTES
        && input.getUnsignedMedium(input.readerIndex()) == APPLICATION_DATA_PREFIX
        && input.getUnsignedShort(input.readerIndex() + RECORD_LENGTH_OFFSET)
            == input.readableBytes() - RECORD_HEADER_BYTES;
  }
}
