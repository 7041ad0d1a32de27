package dev.mailrun.verification.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Forwards the ports of local nodes, and can hold back or drop their traffic. Held bytes arrive
 * when the partition ends, as TCP would retransmit them. Thread-safe.
 *
 * <p>The initiator of a connection between nodes is the node whose peer address appears in its
 * first bytes. That requires plain text, but no knowledge of the protocol.
 */
final class NetworkProxy implements Closeable {
  /** The index of an initiator that is not a node. */
  static final int CLIENT = -1;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int IDENTIFYING_BYTES = 256;
  private static final int ACCEPT_BACKLOG = 4_096;

  /**
   * Each read between node {@code nodeIndex} and another node is delayed, and then rate-limited.
   */
  record SlowLink(int nodeIndex, Duration delay, long bytesPerSecond) {
    static final SlowLink NONE = new SlowLink(Integer.MAX_VALUE, Duration.ZERO, Long.MAX_VALUE);
  }

  private final List<String> peerAddresses;
  private final BiFunction<Integer, Integer, Duration> getLinkDelay;
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<ProxiedConnection> connections = ConcurrentHashMap.newKeySet();
  private BiPredicate<Integer, Integer> blockedLinks = (_, _) -> false;
  private boolean heldTraffic;
  private volatile SlowLink slowLink = SlowLink.NONE;

  /**
   * Creates a proxy that forwards no port yet.
   *
   * @param peerAddresses the advertised peer address of each node, by node index
   * @param getLinkDelay returns the one-way delay between an initiator and a node
   */
  NetworkProxy(List<String> peerAddresses, BiFunction<Integer, Integer, Duration> getLinkDelay) {
    this.getLinkDelay = getLinkDelay;
    this.peerAddresses = peerAddresses;
  }

  /** Forwards connections from {@code address} to {@code target}, a port of one node. */
  void forwardPort(InetSocketAddress address, InetSocketAddress target, int nodeIndex)
      throws IOException {
    var listener = new ServerSocket(address.getPort(), ACCEPT_BACKLOG, address.getAddress());
    listeners.add(listener);
    Thread.startVirtualThread(() -> acceptConnections(listener, target, nodeIndex));
  }

  /**
   * Holds what node i sends to node j while {@code links.test(i, j)}. Either may be {@link
   * #CLIENT}.
   */
  synchronized void blockLinks(BiPredicate<Integer, Integer> links) {
    blockedLinks = links;
    heldTraffic = false;
  }

  /**
   * Delivers the held bytes. Fails if there are none, because the partition then tested nothing.
   */
  synchronized void unblockLinks() {
    blockedLinks = (_, _) -> false;
    notifyAll();
    if (!heldTraffic) {
      throw new IllegalStateException("The proxy recognized no connection on the blocked links");
    }
  }

  void setSlowLink(SlowLink link) {
    slowLink = link;
  }

  /** Closes the connections of senders and workers, and discards their bytes in transit. */
  void dropClientConnections() throws IOException {
    for (ProxiedConnection connection : connections) {
      if (connection.initiator == CLIENT) {
        connection.inbound.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void acceptConnections(ServerSocket listener, InetSocketAddress target, int nodeIndex) {
    while (!listener.isClosed()) {
      try {
        Socket inbound = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(inbound, target, nodeIndex));
      } catch (IOException _) {
        // The listener was closed, or the client gave up.
      }
    }
  }

  private void serveConnection(Socket inbound, InetSocketAddress target, int acceptor) {
    var connection = new ProxiedConnection(inbound, acceptor);
    connections.add(connection);
    try (inbound;
        var outbound = new Socket(target.getAddress(), target.getPort())) {
      inbound.setTcpNoDelay(true);
      outbound.setTcpNoDelay(true);
      Thread replies =
          Thread.startVirtualThread(() -> connection.copyBytes(outbound, inbound, false));
      connection.copyBytes(inbound, outbound, true);
      replies.join();
    } catch (IOException | InterruptedException _) {
      // The node is down. Closing the inbound socket tells the sender.
    } finally {
      connections.remove(connection);
    }
  }

  private synchronized void waitUntilOpen(int sender, int receiver) throws InterruptedException {
    while (blockedLinks.test(sender, receiver)) {
      heldTraffic = true;
      wait();
    }
  }

  private final class ProxiedConnection {
    private final Socket inbound;
    private final int acceptor;
    private final StringBuilder firstBytes = new StringBuilder();
    private volatile int initiator = CLIENT;

    ProxiedConnection(Socket inbound, int acceptor) {
      this.inbound = inbound;
      this.acceptor = acceptor;
    }

    /** Forwards the end of the stream like a byte: only once the link is open. */
    void copyBytes(Socket source, Socket destination, boolean fromInitiator) {
      byte[] buffer = new byte[BUFFER_BYTES];
      try (destination) {
        int length = readWhenOpen(source, buffer, fromInitiator);
        // The initiator, and so the delay, may be unknown until a later read.
        for (;
            length >= 0 && getLinkDelay.apply(initiator, acceptor).isZero();
            length = readWhenOpen(source, buffer, fromInitiator)) {
          destination.getOutputStream().write(buffer, 0, length);
        }
        var line = new DelayLine(destination);
        try {
          for (; length >= 0; length = readWhenOpen(source, buffer, fromInitiator)) {
            line.writeBytes(buffer, length, getLinkDelay.apply(initiator, acceptor));
          }
        } finally {
          line.endStream();
        }
      } catch (IOException | InterruptedException _) {
        // The destination is gone. The opposite direction closes the source.
      }
    }

    private int readWhenOpen(Socket source, byte[] buffer, boolean fromInitiator)
        throws InterruptedException {
      int length = readBytes(source, buffer);
      delayIfSlow(length);
      if (fromInitiator) {
        identifyInitiator(buffer, length);
        waitUntilOpen(initiator, acceptor);
      } else {
        waitUntilOpen(acceptor, initiator);
      }
      return length;
    }

    private void delayIfSlow(int length) throws InterruptedException {
      SlowLink link = slowLink;
      if (length > 0
          && initiator != CLIENT
          && (initiator == link.nodeIndex() || acceptor == link.nodeIndex())) {
        Thread.sleep(link.delay().plusMillis(length * 1_000L / link.bytesPerSecond()));
      }
    }

    private void identifyInitiator(byte[] buffer, int length) {
      int count = Math.min(length, IDENTIFYING_BYTES - firstBytes.length());
      if (count > 0 && initiator == CLIENT) {
        firstBytes.append(new String(buffer, 0, count, ISO_8859_1));
        initiator =
            IntStream.range(0, peerAddresses.size())
                .filter(
                    node -> node != acceptor && firstBytes.indexOf(peerAddresses.get(node)) >= 0)
                .findFirst()
                .orElse(CLIENT);
      }
    }

    private static int readBytes(Socket source, byte[] buffer) {
      try {
        return source.getInputStream().read(buffer);
      } catch (IOException _) {
        return -1;
      }
    }
  }
}
