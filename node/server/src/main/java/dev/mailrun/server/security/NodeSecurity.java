package dev.mailrun.server.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.TextFiles;
import dev.mailrun.server.environment.Authorizer;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a node protects its ports. The TLS contexts are all present or all null.
 *
 * @param serverTls for the HTTP and client ports
 * @param peerServerTls for the peer port; it requires a certificate from the cluster's CA
 * @param outboundTls for connections to other nodes
 * @param nodeToken the token with which this node forwards requests to other nodes
 * @param webhooks the signed webhooks by name
 * @param sources what {@link #startReloading} keeps current
 */
public record NodeSecurity(
    @Nullable SslContext serverTls,
    @Nullable SslContext peerServerTls,
    @Nullable SslContext outboundTls,
    Authorizer authorizer,
    String nodeToken,
    Supplier<Map<String, Webhook>> webhooks,
    @Nullable Supplier<Instant> certificateExpiry,
    List<Reloadable<?>> sources) {
  private static final long POLL_PERIOD_SECONDS = 1;

  /** Plain connections on which everyone has every right. */
  public static final NodeSecurity NONE =
      new NodeSecurity(null, null, null, Authorizer.OPEN, "", Map::of, null, List.of());

  /** Reads the node directory that {@link CredentialsDirectory} created. */
  public static NodeSecurity load(Path directory) throws IOException {
    Path authority = requireFile(directory, CredentialsDirectory.CA_CERTIFICATE);
    Path certificate = requireFile(directory, CredentialsDirectory.NODE_CERTIFICATE);
    Path key = requireFile(directory, CredentialsDirectory.NODE_KEY);
    var tls =
        new Reloadable<>(
            "certificates",
            List.of(authority, certificate, key),
            () -> TlsContexts.load(authority, certificate, key));
    String nodeToken =
        TextFiles.readText(requireFile(directory, CredentialsDirectory.NODE_TOKEN)).strip();
    var tokens =
        new TokenTable(requireFile(directory, CredentialsDirectory.TOKEN_TABLE), nodeToken);
    return new NodeSecurity(
        new CurrentSslContext(() -> tls.get().server()),
        new CurrentSslContext(() -> tls.get().peerServer()),
        new CurrentSslContext(() -> tls.get().outbound()),
        tokens,
        nodeToken,
        Map::of,
        () -> tls.get().expiry(),
        List.of(tokens.getSource(), tls));
  }

  public NodeSecurity withWebhooks(Path file) throws IOException {
    var source = new Reloadable<>("webhooks", List.of(file), () -> WebhookFile.loadAll(file));
    return new NodeSecurity(
        serverTls,
        peerServerTls,
        outboundTls,
        authorizer,
        nodeToken,
        source,
        certificateExpiry,
        Stream.concat(sources.stream(), Stream.of(source)).toList());
  }

  /** Polls the files until the process ends. An invalid source does not delay the others. */
  public void startReloading() {
    if (!sources.isEmpty()) {
      var _ =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("mailrun-reload").daemon().factory())
              .scheduleWithFixedDelay(
                  () -> sources.forEach(Reloadable::pollFiles),
                  POLL_PERIOD_SECONDS,
                  POLL_PERIOD_SECONDS,
                  SECONDS);
    }
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return serverTls == null ? "NodeSecurity[plain]" : "NodeSecurity[TLS]";
  }

  private static Path requireFile(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.isRegularFile(file)) {
      throw new NoSuchFileException(
          file.toString(),
          null,
          "expected in the 'node' directory that 'mailrun credentials' creates");
    }
    return file;
  }
}
