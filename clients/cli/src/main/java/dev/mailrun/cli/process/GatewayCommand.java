package dev.mailrun.cli.process;

import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.server.GatewayProcess;
import dev.mailrun.transport.netty.Addresses;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun gateway}. */
@Command(
    description = "Serve the HTTP routes for runs and webhooks, without storing data.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class GatewayCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayCommand.class);

  @Option(
      names = "--addresses",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The client ports of some nodes.")
  private List<String> addresses = List.of();

  @Mixin private ListenOptions listen = new ListenOptions();
  @Mixin private HttpOptions http = new HttpOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    addresses.forEach(Addresses::parse);
    var settings =
        new GatewayProcess.Settings(
            addresses, listen.getHttpListenAddress(), http.createSettings(), listen.loadSecurity());
    var gateway = new GatewayProcess(settings, GatewayCommand::haltProcess);
    ProcessLifetime.addShutdownHook(gateway::close);
    LOG.info("The gateway to {} listens on {}", addresses, settings.listenAddress());
    ProcessLifetime.waitForStopRequest();
    return ExitCode.OK;
  }

  private static void haltProcess(Throwable failure) {
    LOG.error("The gateway stops after a fatal error", failure);
    Runtime.getRuntime().halt(ExitCode.FAILED);
  }
}
