package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the failed checks of getters once the root value is complete, because an enclosing object
 * may assign their fields.
 */
public final class DeferredChecks {
  /** The getter of a property without a setter does not return the value in the JSON. */
  static final class NoSetterException extends MismatchedInputException {
    private static final long serialVersionUID = 1;

    NoSetterException(JsonParser parser, JavaType type, String message) {
      super(parser, message, type);
    }
  }

  interface Check {
    void checkValue() throws IOException;
  }

  private @Nullable TokenBuffer currentJson;
  private final Queue<Check> checks = new ArrayDeque<>();
  private boolean isRootComplete;

  private DeferredChecks() {}

  /** Only a second decoding defers checks, so that an error has the whole path of a property. */
  public static @Nullable Object readValue(ObjectReader reader, byte[] json) throws IOException {
    try {
      return reader.readValue(json);
    } catch (NoSetterException firstError) {
      var deferred = new DeferredChecks();
      Object value = reader.withAttribute(DeferredChecks.class, deferred).readValue(json);
      deferred.isRootComplete = true;
      try {
        for (Check check : deferred.checks) {
          check.checkValue();
        }
      } catch (NoSetterException e) {
        firstError.addSuppressed(e);
        throw firstError;
      }
      return value;
    }
  }

  /** Returns whether a deferred check, which must assign nothing, is comparing {@code json}. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isDeferred(DeserializationContext context, TokenBuffer json) {
    return context.getAttribute(DeferredChecks.class) instanceof DeferredChecks deferred
        && deferred.currentJson == json;
  }

  static void runCheck(DeserializationContext context, @Nullable TokenBuffer json, Check check)
      throws IOException {
    try {
      check.checkValue();
    } catch (NoSetterException e) {
      if (!(context.getAttribute(DeferredChecks.class) instanceof DeferredChecks deferred)
          || deferred.isRootComplete) {
        throw e;
      }
      deferred.checks.add(
          () -> {
            deferred.currentJson = json;
            check.checkValue();
          });
    }
  }
}
