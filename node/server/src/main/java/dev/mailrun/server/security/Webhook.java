package dev.mailrun.server.security;

import com.fasterxml.jackson.core.JsonPointer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A sender that signs its requests and posts all of them to one URL. A signature covers only the
 * body, so the run ID or key always comes from the body: a captured request cannot address another
 * run.
 *
 * @param receiver the run ID, or with {@code key} the end of the key
 * @param eventNamesByType the types to accept; if empty, every type is accepted as its own name
 * @param startWorkflow the workflow to start if the run does not exist, or null
 * @param prefix confines the webhook like the prefix of a token, or is empty
 */
public record Webhook(
    String signatureHeader,
    SignatureVerifier verifier,
    Source receiver,
    @Nullable KeyOptions key,
    Source eventType,
    Map<String, String> eventNamesByType,
    Source referenceId,
    @Nullable String startWorkflow,
    String prefix) {
  private static final String ALL_TYPES = "*";

  /** The quotes, brackets, separators and arrows of other list syntaxes. */
  private static final Pattern FOREIGN_SYNTAX =
      Pattern.compile("[\"'`\\p{Pi}\\p{Pf}\\p{Ps}\\p{Pe};|=>\u2192\uFF0C\u3001]");

  private static final int MIN_SECRET_LENGTH = 16;
  private static final List<String> SETTINGS =
      List.of(
          "secret",
          "signature-header",
          "signature-format",
          "run-id-pointer",
          "key-pointer",
          "key-prefix",
          "buffer",
          "event-name",
          "event-name-pointer",
          "event-types",
          "reference-header",
          "reference-pointer",
          "start-workflow",
          "prefix");

  /** How a webhook sends to keys. {@code prefix} keeps the keys of two senders apart. */
  public record KeyOptions(String prefix, boolean buffer) {}

  /** Where a value comes from. */
  public sealed interface Source {}

  /** The same value for every request. */
  public record Constant(String value) implements Source {}

  /** A request header. */
  public record Header(String name) implements Source {}

  /** A string or number in the JSON body. */
  public record BodyField(JsonPointer pointer) implements Source {}

  /** Returns the event name for {@code type}, or null if requests of that type are ignored. */
  public @Nullable String findEventName(String type) {
    return eventNamesByType.isEmpty() ? type : eventNamesByType.get(type);
  }

  /** Reads a file of {@code WEBHOOK.SETTING = value} lines. */
  public static Map<String, Webhook> loadAll(Path file) throws IOException {
    Map<String, Section> sections = new HashMap<>();
    for (SettingsFile.Entry entry : SettingsFile.read(file)) {
      int separator = entry.name().lastIndexOf('.');
      String setting = entry.name().substring(separator + 1);
      if (separator < 1 || !SETTINGS.contains(setting) || entry.value().isEmpty()) {
        throw entry.createError("expected 'WEBHOOK.SETTING = value' with a setting in " + SETTINGS);
      }
      sections
          .computeIfAbsent(
              entry.name().substring(0, separator),
              name -> new Section(file, name, new HashMap<>()))
          .entries()
          .put(setting, entry);
    }
    Map<String, Webhook> webhooks = new HashMap<>();
    sections.forEach((name, section) -> webhooks.put(name, section.createWebhook()));
    return webhooks;
  }

  private record Section(Path file, String name, Map<String, SettingsFile.Entry> entries) {
    Webhook createWebhook() {
      SettingsFile.Entry secret = require("secret");
      if (secret.value().length() < MIN_SECRET_LENGTH) {
        throw secret.createError("a secret needs at least " + MIN_SECRET_LENGTH + " characters");
      }
      SettingsFile.Entry startWorkflow = entries.get("start-workflow");
      boolean sendsToRun = hasFirstOf("run-id-pointer", "key-pointer");
      for (String setting :
          sendsToRun ? List.of("key-prefix", "buffer") : List.of("start-workflow")) {
        if (entries.containsKey(setting)) {
          throw require(setting)
              .createError("this setting needs " + (sendsToRun ? "key-pointer" : "run-id-pointer"));
        }
      }
      return new Webhook(
          require("signature-header").value(),
          new SignatureVerifier(parseFormat(), secret.value()),
          parsePointer(sendsToRun ? "run-id-pointer" : "key-pointer"),
          sendsToRun ? null : parseKeyOptions(),
          hasFirstOf("event-name", "event-name-pointer")
              ? parseConstantName()
              : parsePointer("event-name-pointer"),
          parseEventTypes(),
          hasFirstOf("reference-header", "reference-pointer")
              ? new Header(require("reference-header").value())
              : parsePointer("reference-pointer"),
          startWorkflow == null ? null : startWorkflow.value(),
          parsePrefix());
    }

    /** Refuses the settings with which the prefix would deny every request. */
    private String parsePrefix() {
      SettingsFile.Entry entry = entries.get("prefix");
      if (entry == null) {
        return "";
      }
      SettingsFile.Entry workflow = entries.get("start-workflow");
      if (workflow != null && !workflow.value().startsWith(entry.value())) {
        throw workflow.createError("the workflow must start with the webhook's prefix");
      }
      SettingsFile.Entry key = entries.get("key-prefix");
      if (key != null
          && !key.value().startsWith(entry.value())
          && !entry.value().startsWith(key.value())) {
        throw key.createError("the keys must start with the webhook's prefix");
      }
      return entry.value();
    }

    private KeyOptions parseKeyOptions() {
      SettingsFile.Entry prefix = entries.get("key-prefix");
      SettingsFile.Entry buffer = entries.get("buffer");
      if (buffer != null && !List.of("true", "false").contains(buffer.value())) {
        throw buffer.createError("expected true or false");
      }
      return new KeyOptions(
          prefix == null ? "" : prefix.value(), buffer != null && buffer.value().equals("true"));
    }

    private Constant parseConstantName() {
      SettingsFile.Entry types = entries.get("event-types");
      if (types == null || !types.value().equals(ALL_TYPES)) {
        throw require("event-name")
            .createError(
                "every type of event would be sent under this name; use event-name-pointer with event-types, or set 'event-types = *' if the sender posts only one type");
      }
      return new Constant(require("event-name").value());
    }

    private Map<String, String> parseEventTypes() {
      SettingsFile.Entry entry = entries.get("event-types");
      if (entry == null || entry.value().equals(ALL_TYPES)) {
        return Map.of();
      }
      Map<String, String> namesByType = new HashMap<>();
      for (String mapping : entry.value().split(",", -1)) {
        List<String> parts = List.of(mapping.strip().split("\\s*->\\s*", -1));
        if (parts.size() > 2
            || parts.contains("")
            || mapping.contains(ALL_TYPES)
            || namesByType.put(parts.getFirst(), parts.getLast()) != null) {
          throw entry.createError(
              "expected distinct types without wildcards, as in 'payment_succeeded -> payment, refund'");
        }
        // A type that no request has would make the node ignore the intended ones.
        boolean keepsName = parts.size() == 2 && parts.getFirst().equals(parts.getLast());
        if (parts.stream().anyMatch(FOREIGN_SYNTAX.asPredicate())
            || (!keepsName && parts.getLast().chars().anyMatch(Character::isWhitespace))) {
          throw entry.createError(
              "separate types with commas, without quotes or brackets; write a type with a space as 'Order Paid -> paid'");
        }
      }
      return Map.copyOf(namesByType);
    }

    private SignatureVerifier.Format parseFormat() {
      SettingsFile.Entry entry = require("signature-format");
      return switch (entry.value()) {
        case "hex" -> SignatureVerifier.Format.HEX;
        case "base64" -> SignatureVerifier.Format.BASE64;
        case "timestamped" -> SignatureVerifier.Format.TIMESTAMPED;
        default -> throw entry.createError("expected hex, base64 or timestamped");
      };
    }

    private BodyField parsePointer(String setting) {
      SettingsFile.Entry entry = require(setting);
      if (!entry.value().startsWith("/")) {
        throw entry.createError("a JSON pointer starts with /, as in /data/id");
      }
      return new BodyField(JsonPointer.compile(entry.value()));
    }

    private boolean hasFirstOf(String first, String second) {
      if (entries.containsKey(first) == entries.containsKey(second)) {
        throw new IllegalArgumentException(
            "%s: set exactly one of %s.%s and %s.%s".formatted(file, name, first, name, second));
      }
      return entries.containsKey(first);
    }

    private SettingsFile.Entry require(String setting) {
      SettingsFile.Entry entry = entries.get(setting);
      if (entry == null) {
        throw new IllegalArgumentException(file + ": " + name + "." + setting + " is required");
      }
      return entry;
    }
  }
}
