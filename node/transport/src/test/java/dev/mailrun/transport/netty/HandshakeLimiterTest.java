package dev.mailrun.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.ManualEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeLimiterTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Channel> processedChannels = new ArrayList<>();
  private final HandshakeLimiter limiter = new HandshakeLimiter(new BusyLoop());
  private long handshakeCostNanos = MILLISECONDS.toNanos(1);
  private boolean completesHandshakes = true;
  private long busyNanos;

  /** Adds the processing time of handshakes to the virtual time. */
  private final class BusyLoop implements EventLoop {
    @Override
    public long getNanoTime() {
      return loop.getNanoTime() + busyNanos;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos, task);
    }
  }

  /** Returns a channel whose handshake completes when its first input is processed. */
  private EmbeddedChannel openChannel() {
    var channel = new EmbeddedChannel();
    var handshake = channel.newPromise();
    var tls =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            ((ByteBuf) message).release();
            processedChannels.add(channel);
            busyNanos += completesHandshakes && handshake.trySuccess() ? handshakeCostNanos : 0;
          }
        };
    channel.pipeline().addLast(limiter.createHandler(channel, handshake), tls);
    return channel;
  }

  private EmbeddedChannel beginHandshake() {
    EmbeddedChannel channel = openChannel();
    channel.writeInbound(Unpooled.buffer().writeByte(1));
    return channel;
  }

  @Test
  void usesAQuarterOfTheLoopsTimeAndServesTheNewestFirst() {
    List<EmbeddedChannel> channels = Stream.generate(this::beginHandshake).limit(500).toList();
    loop.advance(MILLISECONDS.toNanos(300) - 1);
    assertThat(busyNanos).isEqualTo(MILLISECONDS.toNanos(100));

    loop.advance(SECONDS.toNanos(2));
    assertThat(processedChannels).containsExactlyElementsOf(channels.reversed());
  }

  /** Returns an outgoing channel whose activation costs as much as a handshake. */
  private EmbeddedChannel connectChannel(HandshakeLimiter clientLimiter) {
    var channel = new EmbeddedChannel();
    var tls =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelActive(ChannelHandlerContext context) {
            busyNanos += handshakeCostNanos;
          }

          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            ((ByteBuf) message).release();
            processedChannels.add(channel);
          }
        };
    channel
        .pipeline()
        .addLast(clientLimiter.createClientHandler(channel, channel.newPromise()), tls)
        .fireChannelActive();
    return channel;
  }

  @Test
  void yieldsTheLoopBetweenOutgoingHandshakes() {
    var clientLimiter = HandshakeLimiter.createWithoutDelay(new BusyLoop(), 1_000);
    List<EmbeddedChannel> channels =
        Stream.generate(() -> connectChannel(clientLimiter)).limit(1_000).toList();
    List<Long> busyNanosBeforeTask = new ArrayList<>();
    loop.execute(() -> busyNanosBeforeTask.add(busyNanos));
    assertThat(channels).allMatch(HandshakeLimiter::isQueued);

    loop.advance(SECONDS.toNanos(2));

    assertThat(busyNanosBeforeTask).containsExactly(MILLISECONDS.toNanos(2));
    assertThat(busyNanos).isEqualTo(SECONDS.toNanos(1));
    assertThat(channels).noneMatch(HandshakeLimiter::isQueued);
  }

  @ParameterizedTest
  @CsvSource({"true, 24, 24", "false, 24, 8", "true, 5000, 30"})
  void sliceGrowsWithTheWorkThatHasDelayedIt(boolean isOutgoing, int workMillis, int sliceMillis) {
    var clientLimiter = HandshakeLimiter.createWithoutDelay(new BusyLoop(), 1_000);
    for (int count = 0; count < 100; count++) {
      var unused = isOutgoing ? connectChannel(clientLimiter) : beginHandshake();
    }
    busyNanos += MILLISECONDS.toNanos(workMillis);
    List<Long> busyNanosAfterSlice = new ArrayList<>();
    loop.execute(() -> busyNanosAfterSlice.add(busyNanos));

    loop.advance(0);

    assertThat(busyNanosAfterSlice).containsExactly(MILLISECONDS.toNanos(workMillis + sliceMillis));
  }

  @Test
  void forwardsTheLastInputOfAServerThatCloses() {
    EmbeddedChannel channel = connectChannel(limiter);
    loop.advance(0);
    channel.writeInbound(Unpooled.buffer().writeByte(1));
    channel.close().syncUninterruptibly();

    assertThat(processedChannels).containsExactly(channel);
  }

  @Test
  void completesABegunHandshakeBeforeNewerOnes() {
    completesHandshakes = false;
    EmbeddedChannel begun = beginHandshake();
    loop.advance(0);
    begun.writeInbound(Unpooled.buffer().writeByte(2));
    EmbeddedChannel newer = beginHandshake();
    loop.advance(0);

    assertThat(processedChannels).containsExactly(begun, begun, newer);
  }

  @Test
  void doesNotBeginAHandshakeThatIsAboutToTimeOut() {
    EmbeddedChannel oldest = beginHandshake();
    handshakeCostNanos = SECONDS.toNanos(9);
    EmbeddedChannel newest = beginHandshake();
    loop.advance(SECONDS.toNanos(1));

    assertThat(processedChannels).containsExactly(newest);
    assertThat(oldest.isOpen()).isFalse();
  }

  @Test
  void forwardsInputImmediatelyAfterTheHandshake() {
    EmbeddedChannel channel = beginHandshake();
    loop.advance(0);
    channel.writeInbound(Unpooled.buffer().writeByte(2));
    assertThat(processedChannels).containsExactly(channel, channel);
  }

  @Test
  void releasesTheInputOfAClosedConnectionUnprocessed() {
    EmbeddedChannel channel = openChannel();
    ByteBuf input = Unpooled.buffer().writeByte(1);
    channel.writeInbound(input);
    channel.finish();
    loop.advance(SECONDS.toNanos(1));
    assertThat(processedChannels).isEmpty();
    assertThat(input.refCnt()).isZero();
  }

  @Test
  void boundsTheDelayAfterAProcessPause() {
    handshakeCostNanos = SECONDS.toNanos(7);
    beginHandshake();
    beginHandshake();
    loop.advance(MILLISECONDS.toNanos(30));
    assertThat(processedChannels).hasSize(2);
  }

  @Test
  void pausesReadingAtTheByteLimit() {
    EmbeddedChannel channel = beginHandshake();
    assertThat(channel.config().isAutoRead()).isTrue();
    channel.writeInbound(Unpooled.buffer().writeZero(HandshakeLimiter.MAX_QUEUED_BYTES));
    assertThat(channel.config().isAutoRead()).isFalse();
    loop.advance(0);
    assertThat(channel.config().isAutoRead()).isTrue();
    assertThat(processedChannels).containsExactly(channel, channel);
  }

  @Test
  void closesTheOldestConnectionAboveTheLimit() {
    List<EmbeddedChannel> channels =
        Stream.generate(this::beginHandshake)
            .limit(HandshakeLimiter.MAX_WAITING_CONNECTIONS + 1)
            .toList();
    assertThat(channels).filteredOn(channel -> !channel.isOpen()).containsExactly(channels.get(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesAConnectionWhoseInputEndsBeforeTheHandshake(boolean hasInput) {
    EmbeddedChannel channel = hasInput ? beginHandshake() : openChannel();

    channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    loop.advance(0);

    assertThat(channel.isOpen()).isFalse();
    assertThat(processedChannels).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfInputKeepsOnlyAConnectionWhoseLastInputCompletesTheHandshake(boolean completes) {
    completesHandshakes = false;
    EmbeddedChannel channel = beginHandshake();
    loop.advance(0);
    completesHandshakes = completes;

    channel.writeInbound(Unpooled.buffer().writeByte(2));
    channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    loop.advance(0);

    assertThat(channel.isOpen()).isEqualTo(completes);
  }
}
