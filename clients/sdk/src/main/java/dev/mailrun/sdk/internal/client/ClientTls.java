package dev.mailrun.sdk.internal.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS settings of clients and workers. */
public final class ClientTls {
  private ClientTls() {}

  /** Returns a context that trusts only {@code caFile}, or null without one. */
  public static @Nullable SslContext createContext(@Nullable Path caFile) {
    if (caFile == null) {
      return null;
    }
    try {
      return SslContextBuilder.forClient()
          .trustManager(caFile.toFile())
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("Cannot use caFile " + caFile, e);
    }
  }
}
