package dev.mailrun.server.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Supplier;

/** Connects a node to its own client port in memory, and to every other address as usual. */
public final class LoopbackNetwork implements Network {
  /**
   * One connection carries the answers for many HTTP clients. A query that finds it unwritable must
   * repeat its reads, so it holds many of the largest answers.
   */
  public static final int HIGH_WATER_BYTES = 16 << 20;

  private final EventLoop loop;
  private final Network network;
  private final String localAddress;
  private final Supplier<ConnectionHandler> localHandlerFactory;

  public LoopbackNetwork(
      EventLoop loop,
      Network network,
      String localAddress,
      Supplier<ConnectionHandler> localHandlerFactory) {
    this.loop = loop;
    this.network = network;
    this.localAddress = localAddress;
    this.localHandlerFactory = localHandlerFactory;
  }

  @Override
  public Connection connect(String address, ConnectionHandler handler) {
    if (!address.equals(localAddress)) {
      return network.connect(address, handler);
    }
    var clientEnd = new PipeEnd(handler);
    var nodeEnd = new PipeEnd(localHandlerFactory.get());
    clientEnd.peer = nodeEnd;
    nodeEnd.peer = clientEnd;
    loop.execute(() -> nodeEnd.handler.onOpen(nodeEnd));
    loop.execute(() -> handler.onOpen(clientEnd));
    return clientEnd;
  }

  @Override
  public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory)
      throws IOException {
    return network.listen(address, handlerFactory);
  }

  private final class PipeEnd implements Connection {
    private final ConnectionHandler handler;
    private PipeEnd peer = this;
    private long unsentBytes;
    private boolean closed;

    PipeEnd(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void send(MessageLite frame) {
      if (!closed) {
        byte[] bytes = frame.toByteArray();
        unsentBytes += bytes.length;
        loop.execute(() -> deliver(bytes));
      }
    }

    private void deliver(byte[] bytes) {
      boolean wasWritable = isWritable();
      unsentBytes -= bytes.length;
      try {
        peer.handler.onFrame(peer, bytes);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("A node sent itself a malformed frame", e);
      }
      if (!wasWritable && isWritable()) {
        handler.onWritable(this);
      }
    }

    @Override
    public boolean isWritable() {
      return unsentBytes < HIGH_WATER_BYTES;
    }

    /** Has no effect: every frame is read in the next task, and a client bounds its requests. */
    @Override
    public void setReading(boolean enabled) {}

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        loop.execute(() -> handler.onClose(this, null));
        peer.close();
      }
    }
  }
}
