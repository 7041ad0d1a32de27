package dev.mailrun.transport.bridge;

import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;

/** A {@link Network} on several I/O loops. Each connection and its handler are confined to one. */
public interface NetworkGroup {
  List<? extends EventLoop> getLoops();

  /** Starts to connect. It must be called on the loop with {@code loopIndex}. */
  Connection connect(int loopIndex, String address, ConnectionHandler handler);

  /**
   * Distributes accepted connections over the loops. Any thread may call it.
   *
   * @param handlerFactory is called on the connection's loop, with the index of that loop
   */
  Closeable listen(String address, IntFunction<ConnectionHandler> handlerFactory)
      throws IOException;
}
