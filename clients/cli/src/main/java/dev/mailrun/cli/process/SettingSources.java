package dev.mailrun.cli.process;

import static java.util.stream.Collectors.joining;

import dev.mailrun.cli.common.Parsers;
import dev.mailrun.cli.common.Units;
import dev.mailrun.server.security.SettingsFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Fills the options that the command line left out. For {@code --data-dir}, the variable {@code
 * MAILRUN_DATA_DIR} takes precedence over the line {@code data-dir = ...} of the settings file.
 */
final class SettingSources {
  private static final String PREFIX = "MAILRUN_";

  /** The variables of the launcher, of clients and of workers, which may share an environment. */
  private static final Set<String> OTHER_VARIABLES =
      Set.of(
          "MAILRUN_ADDRESSES",
          "MAILRUN_CA_FILE",
          "MAILRUN_CONFIG",
          "MAILRUN_HOME",
          "MAILRUN_JAVA_HOME",
          "MAILRUN_JAVA_OPTS",
          "MAILRUN_TOKEN",
          "MAILRUN_TOKEN_FILE",
          "MAILRUN_URL",
          "MAILRUN_VERSION",
          ProcessLifetime.STOP_ON_INPUT_END);

  /** What Kubernetes sets in every container for a Service whose name starts with "mailrun". */
  private static final Pattern SERVICE_VARIABLE =
      Pattern.compile(
          "\\w+_(SERVICE_HOST=|SERVICE_PORT\\w*=|PORT_\\d+_\\w+=|PORT=(tcp|udp|sctp)://).*");

  private final Object options;
  private final Set<String> knownNames = new HashSet<>();
  private final Set<String> assignedNames = new HashSet<>();

  /** {@code options} is the annotated object into which {@code parsed} has parsed the flags. */
  SettingSources(Object options, CommandLine parsed) {
    this.options = options;
    for (OptionSpec option : createParser().getCommandSpec().options()) {
      String name = option.longestName().substring(2);
      knownNames.add(name);
      if (parsed.getParseResult().hasMatchedOption(option.longestName())) {
        assignedNames.add(name);
      }
    }
  }

  void applyEnvironment(Map<String, String> environment) {
    new TreeMap<>(environment)
        .forEach(
            (variable, value) -> {
              if (variable.startsWith(PREFIX)
                  && !value.isEmpty()
                  && !hasOtherPurpose(variable, value)) {
                applyVariable(variable, value);
              }
            });
  }

  private static boolean hasOtherPurpose(String variable, String value) {
    return OTHER_VARIABLES.contains(variable)
        || SERVICE_VARIABLE.matcher(variable + "=" + value).matches();
  }

  private void applyVariable(String variable, String value) {
    String name = variable.substring(PREFIX.length()).toLowerCase(Locale.ROOT).replace('_', '-');
    if (!knownNames.contains(name)) {
      throw new IllegalArgumentException(
          variable + " is not a setting; see 'mailrun server --help', and correct or unset it");
    }
    String error = assign(name, value);
    if (error != null) {
      throw new IllegalArgumentException(variable + ": " + error);
    }
  }

  void applyFile(Path file) throws IOException {
    for (SettingsFile.Entry entry : SettingsFile.read(file)) {
      if (!knownNames.contains(entry.name())) {
        throw entry.createError(
            "unknown setting '" + entry.name() + "'; use the name of a flag without its dashes");
      }
      String error =
          entry.value().isEmpty() ? "the value is empty" : assign(entry.name(), entry.value());
      if (error != null) {
        throw entry.createError(error);
      }
    }
  }

  /** Prints every option that has a value, in the form of the settings file. */
  void printSettings(PrintWriter output) {
    for (OptionSpec option : createParser().getCommandSpec().options()) {
      String text =
          switch (option.<Object>getValue()) {
            case null -> "";
            case Duration duration -> Units.formatDuration(duration);
            case Long byteCount -> Units.formatSize(byteCount);
            case List<?> items -> items.stream().map(Object::toString).collect(joining(","));
            case Object value -> value.toString();
          };
      if (!text.isEmpty() && !option.hidden()) {
        output.println(
            option.longestName().substring(2)
                + " = "
                + (text.contains("#") ? "\"" + text + "\"" : text));
      }
    }
  }

  /** Sets an option that has no value yet, and returns the error if the value is invalid. */
  private @Nullable String assign(String name, String value) {
    try {
      if (assignedNames.add(name)) {
        // A new parser takes the current values as its defaults, and so changes only this one.
        createParser().parseArgs("--" + name + "=" + value);
      }
      return null;
    } catch (ParameterException e) {
      return e.getMessage();
    }
  }

  private CommandLine createParser() {
    return Parsers.configureParser(new CommandLine(options));
  }
}
