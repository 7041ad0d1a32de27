package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Notes whether the application has itself decoded a value that 0.3.0 and this release decode
 * differently. Such a value may be in a static field or a cache, where a run with the other rules
 * would read it.
 */
public final class SharedValues {
  static final CodecRules RELEASE_3_RULES = new CodecRules(CodecVersion.SECOND_STRICT, null);

  /** The code that has decoded a value. */
  public enum Origin {
    /** Code outside of handlers and steps, or a class initializer. It has the current rules. */
    APPLICATION,
    /** A step, or a handler with the current rules. */
    CURRENT_RUN,
    /** A handler with the rules of an earlier release. */
    EARLIER_RUN
  }

  private static final Map<Origin, JavaType> CHANGED_TYPES = new ConcurrentHashMap<>();

  /** Decodes a root value with the {@link ThreadRules}, into {@code target} unless that is null. */
  interface RootReader {
    @Nullable Object readValue(JsonParser parser, @Nullable Object target) throws IOException;
  }

  private SharedValues() {}

  /** Returns the type of the first such value that {@code origin} has decoded, or null. */
  public static @Nullable JavaType findChangedType(Origin origin) {
    return CHANGED_TYPES.get(origin);
  }

  static void clearChangedType() {
    CHANGED_TYPES.clear();
  }

  /** Returns the value of {@code reader}, and compares it with the one under the other rules. */
  static @Nullable Object readAndCompare(
      JsonParser parser, JavaType type, @Nullable Object target, RootReader reader)
      throws IOException {
    if (ThreadRules.findFixedRules() != null
        || parser instanceof CopyingParser
        || ExactRecords.isExactType(type.getRawClass())) {
      return reader.readValue(parser, target);
    }
    Origin origin = findOrigin();
    if (CHANGED_TYPES.containsKey(origin)) {
      return reader.readValue(parser, target);
    }
    var copyingParser = new CopyingParser(parser);
    Object value = reader.readValue(copyingParser, target);
    if (differsUnderOtherRules(origin, reader, copyingParser.tokens, value, target != null)) {
      CHANGED_TYPES.putIfAbsent(origin, type);
    }
    return value;
  }

  private static Origin findOrigin() {
    if (ThreadRules.isOutsideRuns()) {
      return Origin.APPLICATION;
    }
    return ThreadRules.selectRules().version() == CodecVersion.CURRENT
        ? Origin.CURRENT_RUN
        : Origin.EARLIER_RUN;
  }

  private static boolean differsUnderOtherRules(
      Origin origin,
      RootReader reader,
      TokenBuffer tokens,
      @Nullable Object value,
      boolean isUpdate) {
    CodecRules otherRules = origin == Origin.EARLIER_RUN ? CodecRules.CURRENT : RELEASE_3_RULES;
    Decoded other = tryDecode(otherRules, reader, tokens);
    // A second update would change the target again, so two new objects are compared.
    Decoded own =
        isUpdate ? tryDecode(ThreadRules.selectRules(), reader, tokens) : new Decoded(value);
    if (other == null || own == null) {
      // No handler with the other rules has got a value from this JSON, unless by an update.
      return isUpdate;
    }
    try {
      return !ObjectGraphs.areIdentical(own.value(), other.value());
    } catch (RuntimeException | LinkageError e) {
      // Reflection fails on a class with a field whose type is not on the class path.
      return true;
    }
  }

  private record Decoded(@Nullable Object value) {}

  private static @Nullable Decoded tryDecode(
      CodecRules rules, RootReader reader, TokenBuffer tokens) {
    return ThreadRules.<@Nullable Decoded>callWithRules(
        rules,
        () -> {
          try (JsonParser parser = tokens.asParserOnFirstToken()) {
            return new Decoded(reader.readValue(parser, null));
          } catch (IOException | RuntimeException | LinkageError e) {
            return null;
          }
        });
  }

  /** Keeps the tokens that it has passed, from the current one of its source on. */
  private static final class CopyingParser extends TokenByTokenParser {
    final TokenBuffer tokens;

    CopyingParser(JsonParser source) throws IOException {
      super(source);
      tokens = new TokenBuffer(source);
      copyToken();
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
      JsonToken token = delegate.nextToken();
      copyToken();
      return token;
    }

    private void copyToken() throws IOException {
      if (hasCurrentToken()) {
        tokens.copyCurrentEvent(delegate);
      }
    }
  }
}
