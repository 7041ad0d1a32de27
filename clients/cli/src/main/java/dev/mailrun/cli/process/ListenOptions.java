package dev.mailrun.cli.process;

import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.transport.netty.Addresses;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a node or a gateway listens, and its credentials. */
class ListenOptions {
  static final int CLIENT_PORT_OFFSET = 1;
  static final int PEER_PORT_OFFSET = 2;
  private static final int MAX_PORT = 65_535 - PEER_PORT_OFFSET;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "The interface of the ports; 0.0.0.0 is every one. Default: 127.0.0.1.")
  String listenHost = "127.0.0.1";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The HTTP port. A node also uses PORT+1 for the SDK and PORT+2 for peers. Default: 7420.")
  int port = 7420;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "The 'node' directory of 'mailrun credentials create'. Turns on TLS and tokens.")
  private @Nullable Path credentials;

  // Saves about 15 us of CPU for each HTTP request. Off because whoever reaches a port then
  // controls the cluster. Turn it on only in a network of trusted hosts. See journal/security.md.
  @Option(
      names = "--insecure-plaintext",
      description = "Listen beyond loopback without TLS or tokens, on a fully trusted network.")
  private boolean insecurePlaintext;

  @Option(names = "--webhooks", paramLabel = "FILE", description = "The signed webhooks.")
  private @Nullable Path webhooksFile;

  String getHttpListenAddress() {
    return formatAddress(listenHost, 0);
  }

  NodeSecurity loadSecurity() throws IOException {
    if (credentials != null && insecurePlaintext) {
      throw new IllegalArgumentException("Give --credentials or --insecure-plaintext, not both");
    }
    if (credentials == null && !insecurePlaintext && !resolveListenHost().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          ("--listen %s is reachable from other machines and needs --credentials (see 'mailrun"
                  + " credentials create'), or --insecure-plaintext on a fully trusted network")
              .formatted(listenHost));
    }
    NodeSecurity security =
        credentials == null ? NodeSecurity.NONE : NodeSecurity.load(credentials);
    if (webhooksFile != null) {
      security = security.withWebhooks(webhooksFile);
    }
    security.startReloading();
    return security;
  }

  InetAddress resolveListenHost() throws IOException {
    return InetAddress.getByName(Addresses.parse(getHttpListenAddress()).getHostString());
  }

  String formatAddress(String host, int portOffset) {
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("--port must be 1 to " + MAX_PORT + ", but is " + port);
    }
    if (!NetUtil.isValidIpV6Address(host) && !host.matches("[A-Za-z0-9_.-]+")) {
      throw new IllegalArgumentException(
          "'" + host + "' is not a host name or an IP address; the port is set with --port");
    }
    return NetUtil.toSocketAddressString(host, port + portOffset);
  }
}
