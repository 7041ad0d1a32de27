package dev.mailrun.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import dev.mailrun.server.security.SignatureVerifier.Format;
import dev.mailrun.server.security.Webhook.BodyField;
import dev.mailrun.server.security.Webhook.Constant;
import dev.mailrun.server.security.Webhook.Header;
import dev.mailrun.server.security.Webhook.KeyOptions;
import dev.mailrun.server.security.Webhook.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and validates the file that configures the signed webhooks. */
public final class WebhookFile {
  private static final String ALL_TYPES = "*";

  /** The quotes, brackets, separators and arrows of other list syntaxes. */
  private static final Pattern FOREIGN_SYNTAX =
      Pattern.compile("[\"'`\\p{Pi}\\p{Pf}\\p{Ps}\\p{Pe};|=>\u2192\uFF0C\u3001]");

  private static final String STANDARD_SECRET_PREFIX = "whsec_";
  private static final int MIN_SECRET_LENGTH = 16;
  private static final List<String> SETTINGS =
      List.of(
          "secret",
          "previous-secret",
          "signature-header",
          "signature-format",
          "run-id-pointer",
          "key-pointer",
          "key-prefix",
          "buffer",
          "event-name",
          "event-name-pointer",
          "event-types",
          "ignored-types",
          "ping-pointer",
          "events-pointer",
          "reference-header",
          "reference-pointer",
          "start-workflow",
          "prefix");

  private WebhookFile() {}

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
      SignatureVerifier verifier = createVerifier();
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
          name,
          verifier,
          parseEventsPointer(),
          parsePointer(sendsToRun ? "run-id-pointer" : "key-pointer"),
          sendsToRun ? null : parseKeyOptions(),
          hasFirstOf("event-name", "event-name-pointer")
              ? parseConstantName()
              : parsePointer("event-name-pointer"),
          parseEventTypes(),
          parseIgnoredTypes(),
          entries.containsKey("ping-pointer") ? parsePointer("ping-pointer").pointer() : null,
          parseReferenceId(verifier),
          startWorkflow == null ? null : startWorkflow.value(),
          parsePrefix());
    }

    private SignatureVerifier createVerifier() {
      Format format = parseFormat();
      List<byte[]> keys =
          Stream.concat(
                  Stream.of(require("secret")), Stream.ofNullable(entries.get("previous-secret")))
              .map(
                  secret ->
                      format == Format.STANDARD
                          ? decodeStandardSecret(secret)
                          : encodeTextSecret(secret))
              .toList();
      if (format != Format.STANDARD) {
        return new SignatureVerifier(format, require("signature-header").value(), keys);
      }
      SettingsFile.Entry header = entries.get("signature-header");
      if (header == null) {
        return new SignatureVerifier(format, "webhook-signature", keys);
      }
      String headerName = header.value().toLowerCase(Locale.ROOT);
      if (!headerName.endsWith(SignatureVerifier.SIGNATURE_SUFFIX)) {
        throw header.createError(
            "the format 'standard' needs a header like webhook-signature or svix-signature");
      }
      return new SignatureVerifier(format, headerName, keys);
    }

    private static byte[] encodeTextSecret(SettingsFile.Entry secret) {
      if (secret.value().length() < MIN_SECRET_LENGTH) {
        throw secret.createError("a secret needs at least " + MIN_SECRET_LENGTH + " characters");
      }
      return secret.value().getBytes(UTF_8);
    }

    private static byte[] decodeStandardSecret(SettingsFile.Entry secret) {
      try {
        if (secret.value().startsWith(STANDARD_SECRET_PREFIX)) {
          byte[] key =
              Base64.getDecoder().decode(secret.value().substring(STANDARD_SECRET_PREFIX.length()));
          if (key.length >= MIN_SECRET_LENGTH) {
            return key;
          }
        }
      } catch (IllegalArgumentException e) {
        // Reported below, because the decoder's message quotes a part of the secret.
      }
      throw secret.createError(
          "the format 'standard' needs %s followed by at least %d bytes in Base64; Ed25519 keys (whpk_) are not supported"
              .formatted(STANDARD_SECRET_PREFIX, MIN_SECRET_LENGTH));
    }

    private Source parseReferenceId(SignatureVerifier verifier) {
      String idHeader = verifier.getIdHeader();
      if (idHeader == null) {
        return hasFirstOf("reference-header", "reference-pointer")
            ? new Header(require("reference-header").value())
            : parsePointer("reference-pointer");
      }
      SettingsFile.Entry header = entries.get("reference-header");
      if (header != null) {
        throw header.createError(
            "remove this setting; the signed header " + idHeader + " is the default reference ID");
      }
      return entries.containsKey("reference-pointer")
          ? parsePointer("reference-pointer")
          : new Header(idHeader);
    }

    /**
     * The pointer to a whole document is empty, which a setting cannot be, so "/" stands for it.
     */
    private @Nullable JsonPointer parseEventsPointer() {
      SettingsFile.Entry entry = entries.get("events-pointer");
      if (entry == null) {
        return null;
      }
      return entry.value().equals("/")
          ? JsonPointer.empty()
          : parsePointer("events-pointer").pointer();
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
      if (buffer != null
          && !List.of("true", "false").contains(buffer.value().toLowerCase(Locale.ROOT))) {
        throw buffer.createError("expected true or false");
      }
      return new KeyOptions(
          prefix == null ? "" : prefix.value(),
          buffer != null && Boolean.parseBoolean(buffer.value()));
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
      return entry == null || entry.value().equals(ALL_TYPES) ? Map.of() : parseTypeList(entry);
    }

    private Set<String> parseIgnoredTypes() {
      SettingsFile.Entry entry = entries.get("ignored-types");
      if (entry == null) {
        return Set.of();
      }
      if (!entries.containsKey("event-name-pointer")) {
        throw entry.createError("this setting needs event-name-pointer");
      }
      Set<String> types = parseTypeList(entry).keySet();
      if (!Collections.disjoint(types, parseEventTypes().keySet())) {
        throw entry.createError("a type cannot be in both event-types and ignored-types");
      }
      return types;
    }

    private static Map<String, String> parseTypeList(SettingsFile.Entry entry) {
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

    private Format parseFormat() {
      SettingsFile.Entry entry = require("signature-format");
      return switch (entry.value().toLowerCase(Locale.ROOT)) {
        case "hex" -> Format.HEX;
        case "base64" -> Format.BASE64;
        case "timestamped" -> Format.TIMESTAMPED;
        case "standard" -> Format.STANDARD;
        default -> throw entry.createError("expected standard, hex, base64 or timestamped");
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
