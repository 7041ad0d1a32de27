package dev.mailrun.kafka;

import dev.mailrun.options.AccessOptions;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun kafka}. Its help loads no class of Kafka. */
@Command(
    description = "Forward Kafka topics to runs or keys.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footer =
        "%nA TEMPLATE is text with the placeholders {key}, {topic}, {position}, {header:NAME} and"
            + " {/JSON/POINTER}, such as 'order-{/data/id}'. See docs/guide/kafka.md.")
public final class KafkaCommand implements Callable<Integer> {
  private static final Duration MAX_WAIT_TIMEOUT = Duration.ofDays(1);

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT,...",
      description = "Some brokers.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--kafka-properties",
      paramLabel = "FILE",
      description = "Properties of Kafka's clients, such as those of SASL and TLS.")
  private @Nullable Path propertiesFile;

  @Option(
      names = "--topics",
      required = true,
      split = ",",
      paramLabel = "TOPIC",
      description = "The topics to forward. Required.")
  private List<String> topics = List.of();

  @Option(
      names = "--group",
      required = true,
      paramLabel = "NAME",
      description = "The consumer group, whose instances share the partitions. Required.")
  private String group = "";

  @Option(
      names = "--dead-letter-topic",
      required = true,
      paramLabel = "TOPIC",
      description = "The topic for malformed and refused records. Required.")
  private String deadLetterTopic = "";

  @Option(names = "--run-id", paramLabel = "TEMPLATE", description = "The run that gets a record.")
  private @Nullable String runId;

  @Option(
      names = "--key",
      paramLabel = "TEMPLATE",
      description = "Instead of a run, the key that gets a record and buffers it until a claim.")
  private @Nullable String key;

  @Option(
      names = "--event-name",
      required = true,
      paramLabel = "TEMPLATE",
      description = "The event's name, or its type for --event-types. Required.")
  private String eventName = "";

  @Option(
      names = "--event-types",
      split = ",",
      paramLabel = "TYPE[=NAME]",
      description = "Forward only these types, under their own or the given names.")
  private List<String> eventTypes = List.of();

  @Option(
      names = "--reference-id",
      paramLabel = "TEMPLATE",
      description = "The event's own ID, or {position} if it has none. Required.")
  private @Nullable String referenceId;

  @Option(
      names = "--start-workflow",
      paramLabel = "NAME",
      description = "Start a missing run with this workflow, and no input.")
  private @Nullable String startWorkflow;

  @Option(
      names = "--wait-timeout",
      paramLabel = "DURATION",
      description = "How long to wait for a missing run or a full mailbox. Default: 30s.")
  private Duration waitTimeout = Duration.ofSeconds(30);

  @Option(
      names = "--content-type",
      paramLabel = "TYPE",
      description = "The media type of the values. Default: application/json.")
  private String contentType = EncodedValue.JSON_CONTENT_TYPE;

  @Option(
      names = "--tombstones",
      paramLabel = "ACTION",
      description = "For a record without a value: refuse (the default), ignore or send.")
  private String tombstones = "refuse";

  @Option(
      names = "--metrics-address",
      paramLabel = "HOST:PORT",
      description = "Where to serve /metrics and /health.")
  private @Nullable String metricsAddress;

  @Option(
      names = "--addresses",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:MAILRUN_ADDRESSES:-" + ConnectionOptions.DEFAULT_ADDRESS + "}",
      description =
          "The client ports of some nodes (or MAILRUN_ADDRESSES). Default: "
              + ConnectionOptions.DEFAULT_ADDRESS
              + ".")
  private List<String> addresses = List.of();

  @Mixin private AccessOptions access = new AccessOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ConnectorProcess.runUntilShutdown(createSettings());
    return 0;
  }

  private ConnectorProcess.Settings createSettings() throws IOException {
    List<String> topicNames = topics.stream().map(String::strip).toList();
    if (topicNames.contains(deadLetterTopic)) {
      throw new IllegalArgumentException("--dead-letter-topic must not be one of --topics");
    }
    if (startWorkflow != null && key != null) {
      throw new IllegalArgumentException("--start-workflow needs --run-id instead of --key");
    }
    if (waitTimeout.compareTo(MAX_WAIT_TIMEOUT) > 0) {
      throw new IllegalArgumentException("--wait-timeout must be at most 24h");
    }
    return new ConnectorProcess.Settings(
        new KafkaProperties(propertiesFile, bootstrapServers, group),
        topicNames,
        deadLetterTopic,
        createMapper(),
        new Forwarder.Settings(
            startWorkflow == null ? null : Names.requireValid("--start-workflow", startWorkflow),
            waitTimeout),
        new ConnectionOptions(addresses, access.readToken(), access.getCaFile()),
        metricsAddress);
  }

  RecordMapper createMapper() {
    Template target;
    if (runId != null && key == null) {
      target = parseTemplate("--run-id", runId);
    } else if (key != null && runId == null) {
      target = parseTemplate("--key", key);
    } else {
      throw new IllegalArgumentException("Set exactly one of --run-id and --key");
    }
    Template eventType = parseTemplate("--event-name", eventName);
    if (eventType.isConstant() && !eventTypes.isEmpty()) {
      throw new IllegalArgumentException("--event-types needs a placeholder in --event-name");
    }
    if (referenceId == null) {
      throw new IllegalArgumentException(
          "Set --reference-id to the event's own ID, as in '{/id}'. '{position}', the default of"
              + " release 0.4.0, delivers an event twice if its producer writes it twice");
    }
    Template reference = parseTemplate("--reference-id", referenceId);
    if (reference.isConstant()) {
      throw new IllegalArgumentException(
          "--reference-id is '%s', so a target would accept only one event".formatted(referenceId));
    }
    return new RecordMapper(
        new RecordMapper.Settings(
            target,
            key != null,
            eventType,
            parseEventTypes(),
            reference,
            Names.requireValid("--content-type", contentType),
            parseTombstones()));
  }

  /** Refuses a placeholder without its braces, which would be taken for a constant. */
  private static Template parseTemplate(String option, String text) {
    Template template = Template.parse(option, text);
    if (template.isConstant() && text.matches("key|topic|position|header:.+|/.+")) {
      throw new IllegalArgumentException(
          "%s is '%s'; a placeholder needs braces, as in '{%s}'".formatted(option, text, text));
    }
    return template;
  }

  private Map<String, String> parseEventTypes() {
    Map<String, String> namesByType = new HashMap<>();
    for (String mapping : eventTypes) {
      List<String> parts = List.of(mapping.strip().split("\\s*=\\s*", -1));
      if (parts.size() > 2
          || parts.contains("")
          || mapping.matches(".*(->|[*;\"'\\[\\]]).*")
          || namesByType.put(parts.getFirst(), parts.getLast()) != null) {
        throw new IllegalArgumentException(
            "--event-types has '%s'; expected distinct types without wildcards, as in payment_succeeded=payment,refund"
                .formatted(mapping));
      }
    }
    return namesByType;
  }

  private RecordMapper.Tombstones parseTombstones() {
    try {
      return RecordMapper.Tombstones.valueOf(tombstones.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--tombstones is '" + tombstones + "'; expected refuse, ignore or send", e);
    }
  }
}
