package dev.mailrun.transport.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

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

  /** Returns a bootstrap that accepts on the first loop, and serves on each loop in turn. */
  public ServerBootstrap createServerBootstrap() {
    return loops.getFirst().createServerBootstrap(group);
  }

  /** Returns the index of the loop on which {@code channel} is registered. */
  public int getLoopIndex(Channel channel) {
    return loops.stream().map(NettyEventLoop::getGroup).toList().indexOf(channel.eventLoop());
  }

  private static final class ExistingLoops extends MultithreadEventLoopGroup {
    ExistingLoops(List<NettyEventLoop> loops) {
      super(loops.size(), (Executor) null, loops.iterator());
    }

    /** The superclass calls it from its constructor, before a field could be set. */
    @Override
    protected EventLoop newChild(Executor executor, Object... arguments) {
      return ((NettyEventLoop) ((Iterator<?>) arguments[0]).next()).getGroup().next();
    }
  }
}
