package dev.mailrun.options;

import dev.mailrun.protocol.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a client proves its rights and verifies the cluster. No option takes a token in clear. */
public final class AccessOptions {
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:MAILRUN_TOKEN_FILE}",
      description = "The file with the access token (or MAILRUN_TOKEN_FILE, or MAILRUN_TOKEN).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:MAILRUN_CA_FILE}",
      description = "The cluster's CA certificate, for TLS (or MAILRUN_CA_FILE).")
  private @Nullable Path caFile;

  /** Returns the token, or an empty string if there is none. */
  public String readToken() throws IOException {
    return TextFiles.readAccessToken(tokenFile);
  }

  public @Nullable Path getTokenFile() {
    return tokenFile;
  }

  public @Nullable Path getCaFile() {
    return caFile;
  }
}
