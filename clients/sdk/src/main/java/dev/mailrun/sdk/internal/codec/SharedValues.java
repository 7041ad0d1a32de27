package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Notes whether the application has itself decoded a value that 0.3.0 decodes as another. Such a
 * value may be in a static field or a cache, where the replay of a run of 0.3.0 would read it.
 */
public final class SharedValues {
  static final CodecRules RELEASE_3_RULES = new CodecRules(CodecVersion.SECOND_STRICT, null);

  private static volatile @Nullable JavaType changedType;

  /** Decodes a root value with the {@link ThreadRules}. */
  interface RootReader {
    @Nullable Object readValue(JsonParser parser) throws IOException;
  }

  private SharedValues() {}

  /** Returns the type of the first such value of this process, or null. */
  public static @Nullable JavaType findChangedType() {
    return changedType;
  }

  static void clearChangedType() {
    changedType = null;
  }

  /** Returns whether {@link #readAndCompare} must read the root value at {@code parser}. */
  static boolean needsComparison(JsonParser parser, JavaType type) {
    return changedType == null
        && !(parser instanceof CopyingParser)
        && !ExactRecords.isExactType(type.getRawClass())
        && ThreadRules.isOutsideRuns();
  }

  /** Returns the value of {@code reader}, and compares it with the one under the rules of 0.3.0. */
  static @Nullable Object readAndCompare(JsonParser parser, JavaType type, RootReader reader)
      throws IOException {
    var copyingParser = new CopyingParser(parser);
    Object value = reader.readValue(copyingParser);
    if (ThreadRules.callWithRules(
        RELEASE_3_RULES, () -> decodesAnotherValue(reader, copyingParser.tokens, value))) {
      changedType = type;
    }
    return value;
  }

  private static boolean decodesAnotherValue(
      RootReader reader, TokenBuffer tokens, @Nullable Object value) {
    Object earlierValue;
    try (JsonParser parser = tokens.asParserOnFirstToken()) {
      earlierValue = reader.readValue(parser);
    } catch (IOException | RuntimeException | LinkageError e) {
      // No handler of 0.3.0 has got a value from this JSON.
      return false;
    }
    try {
      return !ObjectGraphs.areIdentical(value, earlierValue);
    } catch (RuntimeException | LinkageError e) {
      // Reflection fails on a class with a field whose type is not on the class path.
      return true;
    }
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
