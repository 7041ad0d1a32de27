package dev.mailrun.cli.process;

import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mailrun server}. */
@Command(
    description = "Run one node.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footer =
        "%nEach option can also be an environment variable (MAILRUN_DATA_DIR) or a line of the"
            + " --config file (data-dir = DIR). A flag overrides a variable, which overrides the"
            + " file. docs/reference/configuration.md lists the defaults.")
public final class ServerCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:MAILRUN_CONFIG}",
      description = "A file of 'name = value' lines.")
  private @Nullable Path configFile;

  @Option(names = "--check", description = "Validate and print the settings, and exit.")
  private boolean checkOnly;

  @Mixin private ServerOptions options = new ServerOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var sources = new SettingSources(options, spec.commandLine());
    sources.applyEnvironment(System.getenv());
    if (configFile != null) {
      sources.applyFile(configFile);
    }
    NodeConfig config = options.createNodeConfig();
    NodeProcess.Settings settings = options.createProcessSettings();
    if (checkOnly) {
      sources.printSettings(spec.commandLine().getOut());
      return ExitCode.OK;
    }
    System.setErr(new WarmUpLogFilter(System.err));
    NodeProcess node = NodeProcess.start(config, settings);
    ProcessLifetime.addShutdownHook(node::close);
    LoggerFactory.getLogger(ServerCommand.class)
        .info(
            "Node {} serves {} on {}, with data in {}",
            config.member().name(),
            settings.security().serverTls() == null ? "HTTP" : "HTTPS",
            settings.httpListenAddress(),
            settings.dataDirectory());
    ProcessLifetime.waitForStopRequest();
    return ExitCode.OK;
  }
}
