package dev.mailrun.kafka;

import com.fasterxml.jackson.core.JsonPointer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Text with placeholders for the parts of a record, such as {@code dhl/{key}}. */
record Template(List<Part> parts) {
  private static final Pattern PART = Pattern.compile("([^{}]+)|\\{([^{}]*)}");
  private static final String HEADER_PREFIX = "header:";

  sealed interface Part {}

  record Literal(String text) implements Part {}

  record RecordKey() implements Part {}

  record Topic() implements Part {}

  record Position() implements Part {}

  record HeaderValue(String name) implements Part {}

  record JsonField(JsonPointer pointer) implements Part {}

  /** Parses {@code text}, which is the value of {@code option}. */
  static Template parse(String option, String text) {
    List<Part> parts = new ArrayList<>();
    Matcher matcher = PART.matcher(text);
    int index = 0;
    do {
      if (!matcher.region(index, text.length()).lookingAt()) {
        throw createError(option, text);
      }
      String placeholder = matcher.group(2);
      parts.add(
          placeholder == null
              ? new Literal(matcher.group(1))
              : parsePlaceholder(option, text, placeholder));
      index = matcher.end();
    } while (index < text.length());
    return new Template(List.copyOf(parts));
  }

  private static Part parsePlaceholder(String option, String text, String placeholder) {
    if (placeholder.equals("key")) {
      return new RecordKey();
    } else if (placeholder.equals("topic")) {
      return new Topic();
    } else if (placeholder.equals("position")) {
      return new Position();
    } else if (placeholder.startsWith("/")) {
      return new JsonField(JsonPointer.compile(placeholder));
    } else if (placeholder.startsWith(HEADER_PREFIX) && !placeholder.equals(HEADER_PREFIX)) {
      return new HeaderValue(placeholder.substring(HEADER_PREFIX.length()));
    }
    throw createError(option, text);
  }

  private static IllegalArgumentException createError(String option, String text) {
    return new IllegalArgumentException(
        "%s is '%s'; expected text with the placeholders {key}, {topic}, {position}, {header:NAME} or {/JSON/POINTER}"
            .formatted(option, text));
  }

  boolean isConstant() {
    return parts.stream().allMatch(Literal.class::isInstance);
  }

  Stream<JsonPointer> getPointers() {
    return parts.stream()
        .filter(JsonField.class::isInstance)
        .map(part -> ((JsonField) part).pointer());
  }

  String expand(Function<Part, String> valueReader) {
    if (parts.size() == 1) {
      return valueReader.apply(parts.getFirst());
    }
    var text = new StringBuilder();
    parts.forEach(part -> text.append(valueReader.apply(part)));
    return text.toString();
  }
}
