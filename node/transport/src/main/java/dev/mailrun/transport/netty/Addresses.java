package dev.mailrun.transport.netty;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses addresses of the form {@code host:port} and {@code [IPv6 address]:port}. */
public final class Addresses {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(?:\\[([^\\]\\s]+)]|([^:/\\s]+)):(\\d{1,5})");

  private Addresses() {}

  /**
   * Returns the unresolved address.
   *
   * @throws IllegalArgumentException if {@code address} is malformed
   */
  public static InetSocketAddress parse(String address) {
    Matcher matcher = HOST_AND_PORT.matcher(address);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("Address '" + address + "' is not of the form host:port");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
  }
}
