package dev.mailrun.transport.netty;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Job;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EventLoop} on one Netty I/O thread, which is a daemon thread. Netty only logs the
 * exceptions of tasks, so this class passes them to a failure handler. Tasks that are submitted
 * after {@link #close} are dropped.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final boolean EPOLL = Epoll.isAvailable();

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final int MAX_ACCEPTS_PER_POLL = 128;

  private final CoalescingIoLoop loop;
  private final Consumer<Throwable> failureHandler;
  private volatile @Nullable JobThreads jobThreads;
  private volatile int maxConnectionsPerPort = Integer.MAX_VALUE;

  /** {@code failureHandler} receives, on the loop, what a task or a connection handler throws. */
  public NettyEventLoop(String threadName, Consumer<Throwable> failureHandler) {
    this(threadName, failureHandler, new AtomicLong());
  }

  private NettyEventLoop(
      String threadName, Consumer<Throwable> failureHandler, AtomicLong pollIntervalNanos) {
    this.failureHandler = failureHandler;
    this.loop =
        new CoalescingIoLoop(
            new DefaultThreadFactory(threadName, true),
            EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
            pollIntervalNanos);
  }

  /** Returns another loop that shares this one's poll interval and failure handler. */
  public NettyEventLoop createSibling(String threadName) {
    return new NettyEventLoop(threadName, failureHandler, loop.pollIntervalNanos);
  }

  /** Returns the group for Netty bootstraps whose channels share this thread. */
  public EventLoopGroup getGroup() {
    return loop;
  }

  public Class<? extends SocketChannel> getSocketChannelClass() {
    return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  Class<? extends DatagramChannel> getDatagramChannelClass() {
    return EPOLL ? EpollDatagramChannel.class : NioDatagramChannel.class;
  }

  /** Limits the open connections of each listening socket that is created from now on. */
  public void setMaxConnectionsPerPort(int connectionCount) {
    maxConnectionsPerPort = connectionCount;
  }

  public int getMaxConnectionsPerPort() {
    return maxConnectionsPerPort;
  }

  /**
   * Returns a bootstrap for a listening socket on this loop. By default, Netty's epoll transport
   * accepts one connection per poll, so a busy loop would leave a burst in the kernel's queue for
   * many seconds.
   */
  public ServerBootstrap createServerBootstrap() {
    return createServerBootstrap(loop);
  }

  ServerBootstrap createServerBootstrap(EventLoopGroup servingLoops) {
    return new ServerBootstrap()
        .group(loop, servingLoops)
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .handler(new AcceptLimiter(maxConnectionsPerPort))
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL));
  }

  /** Opens the listening socket of {@code bootstrap}. It may be called on any thread. */
  public static Channel bindServer(ServerBootstrap bootstrap, InetSocketAddress address)
      throws IOException {
    // On the loop, register and bind complete at once, whereas ServerBootstrap.bind would not.
    ChannelFuture result = bootstrap.register().awaitUninterruptibly();
    if (result.isSuccess()) {
      result = result.channel().bind(address).awaitUninterruptibly();
    }
    if (!result.isSuccess()) {
      var unused = result.channel().close();
      throw new IOException(
          "Cannot listen on "
              + NetUtil.toSocketAddressString(address)
              + ": "
              + result.cause().getMessage(),
          result.cause());
    }
    return result.channel();
  }

  public boolean isCurrentThread() {
    return loop.inEventLoop();
  }

  /** Passes an exception that a Netty handler caught to the failure handler. */
  public void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    if (loop.inEventLoop()) {
      // Netty drains its task queue before it polls sockets or timers, so a task that resubmits
      // itself there would starve both. A scheduled task waits for the next iteration.
      schedule(0, task);
      return;
    }
    try {
      loop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException closed) {
      // The queue is unbounded, so only a closed loop rejects a task.
    }
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    if (loop.isShuttingDown()) {
      return () -> {};
    }
    Future<?> future = loop.schedule(() -> runGuarded(task), delayNanos, NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void setPollIntervalNanos(long intervalNanos) {
    loop.pollIntervalNanos.set(intervalNanos);
  }

  /** Lets up to {@code threadCount} threads share the loop's jobs. It is called at most once. */
  public void addJobThreads(String threadName, int threadCount) {
    var threads = new JobThreads(threadName, threadCount);
    jobThreads = threads;
    var unused = loop.terminationFuture().addListener(terminated -> threads.close());
  }

  /**
   * Returns for how long the loop has waited for jobs on other threads. It is called on the loop.
   */
  public long getJobWaitNanos() {
    JobThreads threads = jobThreads;
    return threads == null ? 0 : threads.getWaitNanos();
  }

  @Override
  public boolean needsJobThreads() {
    JobThreads threads = jobThreads;
    return threads != null && threads.areNeeded();
  }

  @Override
  public boolean tryRunJobs(List<Job> jobs) {
    JobThreads threads = jobThreads;
    return threads != null && threads.tryRunJobs(jobs);
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  /** Closes the loop once it has run the tasks that are queued now. Another thread must call it. */
  public void closeAfterTasks() {
    loop.submit(() -> {}).awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, SECONDS);
    close();
  }

  /** Closes every channel and stops the thread. Waits for that, unless it is called on the loop. */
  @Override
  public void close() {
    Future<?> termination = loop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, SECONDS);
    if (!loop.inEventLoop()) {
      termination.awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, SECONDS);
    }
  }
}
