package dev.mailrun.transport;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.Supplier;

/** Opens framed connections. It is confined to one {@link EventLoop}. Addresses are host:port. */
public interface Network {
  /**
   * Ends a TCP connection attempt after its second SYN. The kernel's further ones are seconds
   * apart, and would reach a rebooted node after it has stopped waiting for evidence about its
   * disk.
   */
  int CONNECT_TIMEOUT_MILLIS = 2_000;

  /**
   * Starts to connect. Frames that are sent before the connection opens are queued. A failure is
   * reported later through {@link ConnectionHandler#onClose}.
   */
  Connection connect(String address, ConnectionHandler handler);

  /** Accepts connections until the result is closed, with a new handler for each. */
  Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) throws IOException;
}
