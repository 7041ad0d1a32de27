package dev.mailrun.cli.process;

import dev.mailrun.cli.common.Units;
import dev.mailrun.server.http.HttpSettings;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The limits and timeouts of the HTTP port of a node or a gateway. */
final class HttpOptions {
  @Option(
      names = "--http-max-connections",
      paramLabel = "N",
      description = "Above it, the longest-idle connection is closed.")
  private int httpMaxConnections = HttpSettings.DEFAULTS.maxConnections();

  @Option(
      names = "--http-max-buffered",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The memory for all request and response bodies.")
  private long httpMaxBufferedBytes = HttpSettings.DEFAULTS.maxBufferedBytes();

  @Option(
      names = "--http-idle-timeout",
      paramLabel = "DURATION",
      description = "How long a connection may stay open without a request.")
  private Duration httpIdleTimeout = HttpSettings.DEFAULTS.idleTimeout();

  @Option(
      names = "--http-transfer-timeout",
      paramLabel = "DURATION",
      description = "How long a client may take to send a body or read a response.")
  private Duration httpTransferTimeout = HttpSettings.DEFAULTS.transferTimeout();

  @Option(
      names = "--http-request-timeout",
      paramLabel = "DURATION",
      description = "How long a request is retried within the cluster before it gets a 503.")
  private Duration httpRequestTimeout = HttpSettings.DEFAULTS.requestTimeout();

  @Option(
      names = "--http-allowed-hosts",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "HOST",
      description = "Further host names for a loopback node without credentials.")
  private List<String> httpAllowedHosts = List.of();

  HttpSettings createSettings() {
    return new HttpSettings(
        httpMaxConnections,
        httpMaxBufferedBytes,
        httpIdleTimeout,
        httpTransferTimeout,
        httpRequestTimeout,
        httpAllowedHosts.stream()
            .map(host -> host.toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet()));
  }
}
