package dev.mailrun.transport;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.Supplier;

/** Opens framed connections. It is confined to one {@link EventLoop}. Addresses are host:port. */
public interface Network {
  /**
   * Starts to connect. Frames that are sent before the connection opens are queued. A failure is
   * reported later through {@link ConnectionHandler#onClose}.
   */
  Connection connect(String address, ConnectionHandler handler);

  /** Accepts connections until the result is closed, with a new handler for each. */
  Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) throws IOException;
}
