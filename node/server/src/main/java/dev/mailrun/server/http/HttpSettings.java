package dev.mailrun.server.http;

import java.time.Duration;
import java.util.Set;

/**
 * The limits and timeouts of the HTTP port.
 *
 * @param maxConnections the connection count above which the longest-idle connection is closed
 * @param maxBufferedBytes the total size of request and response bodies that the node holds
 * @param idleTimeout how long a connection may stay open without a complete request head
 * @param transferTimeout how long a client may take to send a body or to read a response
 * @param requestTimeout how long the node retries a request within the cluster before it answers
 * @param allowedHosts the host names, in lower case, that a node without tokens answers to on
 *     loopback in addition to {@code localhost} and IP addresses
 */
public record HttpSettings(
    int maxConnections,
    long maxBufferedBytes,
    Duration idleTimeout,
    Duration transferTimeout,
    Duration requestTimeout,
    Set<String> allowedHosts) {

  /** Leaves room for the largest response. */
  private static final long MIN_BUFFERED_BYTES = 16L << 20;

  /** Keeps the rounding of a loop's share, and an uneven distribution, negligible. */
  private static final int MIN_CONNECTIONS_PER_LOOP = 1_024;

  public static final HttpSettings DEFAULTS =
      new HttpSettings(
          8_192,
          64L << 20,
          Duration.ofSeconds(75),
          Duration.ofSeconds(30),
          Duration.ofSeconds(5),
          Set.of());

  public HttpSettings {
    if (maxConnections < 1 || maxBufferedBytes < MIN_BUFFERED_BYTES) {
      throw new IllegalArgumentException(
          "HTTP needs at least 1 connection and %d buffered bytes, but has %d and %d"
              .formatted(MIN_BUFFERED_BYTES, maxConnections, maxBufferedBytes));
    }
    if (!idleTimeout.isPositive()
        || !transferTimeout.isPositive()
        || !requestTimeout.isPositive()) {
      throw new IllegalArgumentException("The HTTP timeouts must be positive");
    }
  }

  /**
   * Returns the number of loops among which the limits can be divided, on a port that the file
   * descriptors limit to {@code maxPortConnections}.
   */
  public int getMaxLoopCount(int maxPortConnections) {
    return (int)
        Math.min(
            maxBufferedBytes / MIN_BUFFERED_BYTES,
            Math.ceilDiv(Math.min(maxConnections, maxPortConnections), MIN_CONNECTIONS_PER_LOOP));
  }
}
