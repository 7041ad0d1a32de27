package dev.mailrun.transport.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Loops that share the connections of a listening socket. Their creator closes them. */
public final class NettyLoopGroup {
  private final List<NettyEventLoop> loops;
  private final EventLoopGroup group;

  public NettyLoopGroup(List<NettyEventLoop> loops) {
    this.loops = List.copyOf(loops);
    this.group = new ExistingLoops(this.loops);
  }

  public List<NettyEventLoop> getLoops() {
    return loops;
  }

  /** Returns the group that registers a channel on the loop with the fewest. */
  public EventLoopGroup getGroup() {
    return group;
  }

  /** Returns a bootstrap that accepts on the first loop, and serves on all. */
  public ServerBootstrap createServerBootstrap() {
    return loops.getFirst().createServerBootstrap(group);
  }

  /** Returns the index of the loop on which {@code channel} is registered. */
  public int getLoopIndex(Channel channel) {
    return loops.stream().map(NettyEventLoop::getGroup).toList().indexOf(channel.eventLoop());
  }

  private static final class ExistingLoops extends MultithreadEventLoopGroup {
    private final Map<EventLoopGroup, AtomicInteger> channelCounts = new LinkedHashMap<>();

    ExistingLoops(List<NettyEventLoop> loops) {
      super(loops.size(), (Executor) null, loops.iterator());
      loops.forEach(loop -> channelCounts.put(loop.getGroup(), new AtomicInteger()));
    }

    /** The superclass calls it from its constructor, before a field could be set. */
    @Override
    protected EventLoop newChild(Executor executor, Object... arguments) {
      return ((NettyEventLoop) ((Iterator<?>) arguments[0]).next()).getGroup().next();
    }

    @Override
    public ChannelFuture register(Channel channel) {
      var leastUsed =
          Collections.min(
              channelCounts.entrySet(), Comparator.comparingInt(entry -> entry.getValue().get()));
      leastUsed.getValue().incrementAndGet();
      var unused =
          channel.closeFuture().addListener(closed -> leastUsed.getValue().decrementAndGet());
      return leastUsed.getKey().register(channel);
    }
  }
}
