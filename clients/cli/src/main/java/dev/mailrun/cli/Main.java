package dev.mailrun.cli;

import dev.mailrun.bench.BenchCommand;
import dev.mailrun.cli.client.BackupCommand;
import dev.mailrun.cli.client.BackupsCommand;
import dev.mailrun.cli.client.ChangesCommand;
import dev.mailrun.cli.client.ClusterCommand;
import dev.mailrun.cli.client.CountCommand;
import dev.mailrun.cli.client.DeadLettersCommand;
import dev.mailrun.cli.client.DescribeCommand;
import dev.mailrun.cli.client.EraseCommand;
import dev.mailrun.cli.client.EventsCommand;
import dev.mailrun.cli.client.HistoryCommand;
import dev.mailrun.cli.client.KeyCommand;
import dev.mailrun.cli.client.ListCommand;
import dev.mailrun.cli.client.ReplyCommand;
import dev.mailrun.cli.client.ResetCommand;
import dev.mailrun.cli.client.RestoreCommand;
import dev.mailrun.cli.client.RunActionCommand;
import dev.mailrun.cli.client.SendBatchCommand;
import dev.mailrun.cli.client.SendCommand;
import dev.mailrun.cli.client.StartCommand;
import dev.mailrun.cli.client.TimeoutsCommand;
import dev.mailrun.cli.client.VersionsCommand;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cli.common.Parsers;
import dev.mailrun.cli.dev.DemoCommand;
import dev.mailrun.cli.dev.DevCommand;
import dev.mailrun.cli.dev.ServerAotTrainingCommand;
import dev.mailrun.cli.process.ConfirmDiskCommand;
import dev.mailrun.cli.process.CredentialsCommand;
import dev.mailrun.cli.process.ForkCommand;
import dev.mailrun.cli.process.GatewayCommand;
import dev.mailrun.cli.process.ServerCommand;
import dev.mailrun.cli.process.SidecarCommand;
import dev.mailrun.cli.process.WorkerCommand;
import dev.mailrun.protocol.PrintableText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. It inspects only the subcommand that was named, to start quickly. */
@Command(
    name = "mailrun",
    description = "A durable workflow engine in which every run owns a durable mailbox.",
    mixinStandardHelpOptions = true)
public final class Main {
  private record Subcommand(String name, Class<?> type) {}

  private static final List<Subcommand> SUBCOMMANDS =
      List.of(
          new Subcommand("server", ServerCommand.class),
          new Subcommand("gateway", GatewayCommand.class),
          new Subcommand("worker", WorkerCommand.class),
          new Subcommand("sidecar", SidecarCommand.class),
          new Subcommand("dev", DevCommand.class),
          new Subcommand("demo", DemoCommand.class),
          new Subcommand("start", StartCommand.class),
          new Subcommand("send", SendCommand.class),
          new Subcommand("send-batch", SendBatchCommand.class),
          new Subcommand("reply", ReplyCommand.class),
          new Subcommand("describe", DescribeCommand.class),
          new Subcommand("key", KeyCommand.class),
          new Subcommand("events", EventsCommand.class),
          new Subcommand("history", HistoryCommand.class),
          new Subcommand("cancel", RunActionCommand.Cancel.class),
          new Subcommand("terminate", RunActionCommand.Terminate.class),
          new Subcommand("resume", RunActionCommand.Resume.class),
          new Subcommand("reset", ResetCommand.class),
          new Subcommand("erase", EraseCommand.class),
          new Subcommand("timeouts", TimeoutsCommand.class),
          new Subcommand("versions", VersionsCommand.class),
          new Subcommand("list", ListCommand.class),
          new Subcommand("count", CountCommand.class),
          new Subcommand("changes", ChangesCommand.class),
          new Subcommand("dead-letters", DeadLettersCommand.class),
          new Subcommand("cluster", ClusterCommand.class),
          new Subcommand("backup", BackupCommand.class),
          new Subcommand("backups", BackupsCommand.class),
          new Subcommand("restore", RestoreCommand.class),
          new Subcommand("fork", ForkCommand.class),
          new Subcommand("confirm-disk", ConfirmDiskCommand.class),
          new Subcommand("credentials", CredentialsCommand.class),
          new Subcommand("client-aot-training", ClientAotTrainingCommand.class),
          new Subcommand("server-aot-training", ServerAotTrainingCommand.class),
          new Subcommand("bench", BenchCommand.class));

  /** The subcommands that this module does not compile against. The archive has only the first. */
  private static final SortedMap<String, String> TOOL_CLASS_NAMES =
      new TreeMap<>(
          Map.of(
              "kafka", "dev.mailrun.kafka.KafkaCommand",
              "simulate", "dev.mailrun.simulator.SimulateCommand",
              "verify", "dev.mailrun.verification.VerifyCommand"));

  private Main() {}

  public static void main(String[] arguments) {
    CommandLine commandLine = createCommandLine(arguments);
    for (int index = 0; index < arguments.length; index++) {
      // The JVM replaces the bytes that it cannot decode, which would make distinct IDs equal.
      if (arguments[index].contains("\uFFFD")) {
        printError(
            commandLine,
            "Argument %d is not valid text in the locale's encoding, %s"
                .formatted(index + 1, System.getProperty("native.encoding")));
        System.exit(ExitCode.USAGE);
      }
    }
    System.exit(commandLine.execute(arguments));
  }

  /** Returns the parser for {@code arguments}. */
  public static CommandLine createCommandLine(String... arguments) {
    var commandLine = new CommandLine(new Main());
    String firstArgument = arguments.length > 0 ? arguments[0] : "";
    boolean isNamed =
        TOOL_CLASS_NAMES.containsKey(firstArgument)
            || SUBCOMMANDS.stream().map(Subcommand::name).anyMatch(firstArgument::equals);
    Predicate<String> isNeeded = name -> !isNamed || name.equals(firstArgument);
    for (Subcommand subcommand : SUBCOMMANDS) {
      if (isNeeded.test(subcommand.name())) {
        commandLine.addSubcommand(subcommand.name(), subcommand.type());
      }
    }
    TOOL_CLASS_NAMES.keySet().stream().filter(isNeeded).forEach(name -> addTool(commandLine, name));
    addHelpOptions(commandLine);
    String version = Main.class.getPackage().getImplementationVersion();
    commandLine.getCommandSpec().version("mailrun " + Objects.toString(version, "(unpackaged)"));
    return Parsers.configureParser(commandLine)
        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static void addTool(CommandLine commandLine, String name) {
    Class<?> type = Class.forName(Main.class.getModule(), TOOL_CLASS_NAMES.get(name));
    commandLine.addSubcommand(name, type == null ? AbsentToolCommand.class : type);
  }

  private static void addHelpOptions(CommandLine commandLine) {
    if (commandLine.getCommandSpec().findOption("--help") == null) {
      commandLine
          .getCommandSpec()
          .addOption(
              OptionSpec.builder("-h", "--help")
                  .usageHelp(true)
                  .description("Show this help message and exit.")
                  .build());
    }
    commandLine.getSubcommands().values().forEach(Main::addHelpOptions);
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine commandLine = error.getCommandLine();
    if (!commandLine.getSubcommands().isEmpty()
        && String.valueOf(error.getMessage()).startsWith("Missing required subcommand")) {
      commandLine.usage(commandLine.getErr());
      return ExitCode.USAGE;
    }
    printError(commandLine, error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, commandLine.getErr());
    commandLine
        .getErr()
        .println("See '" + commandLine.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }

  /** Prints expected failures as one line. Any other exception is a bug and keeps its trace. */
  private static int reportFailure(Exception error, CommandLine commandLine, ParseResult parsed)
      throws Exception {
    switch (error) {
      case CommandException failure -> {
        printError(commandLine, failure.getMessage());
        return failure.getExitCode();
      }
      case IllegalArgumentException invalid -> {
        printError(commandLine, invalid.getMessage());
        return ExitCode.USAGE;
      }
      // The message of most file system exceptions is only the path.
      case FileSystemException failure ->
          printError(
              commandLine, failure.getMessage() + " (" + failure.getClass().getSimpleName() + ")");
      case IOException _, UncheckedIOException _ -> printError(commandLine, error.getMessage());
      default -> throw error;
    }
    return ExitCode.FAILED;
  }

  private static void printError(CommandLine commandLine, @Nullable String message) {
    commandLine.getErr().println("mailrun: " + PrintableText.escape(String.valueOf(message)));
  }
}
