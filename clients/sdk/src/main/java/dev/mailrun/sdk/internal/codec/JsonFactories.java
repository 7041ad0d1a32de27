package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonEncoding;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.io.InputDecorator;
import com.fasterxml.jackson.core.json.ByteSourceJsonBootstrapper;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** Configures parsers whose result depends only on the document. */
public final class JsonFactories {
  private JsonFactories() {}

  /**
   * By default, all parsers of a factory share one hash table of field names, which includes the
   * keys of maps. Similar keys overflow it, and valid documents then fail.
   */
  public static JsonFactoryBuilder createBuilder() {
    return new JsonFactoryBuilder()
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .inputDecorator(new Utf8Validator());
  }

  /** Without that table, Jackson decodes a byte array with U+FFFD for each malformed sequence. */
  private static final class Utf8Validator extends InputDecorator {
    private static final long serialVersionUID = 1;

    /** Returns null, which leaves the input as it is. */
    @Override
    public @Nullable InputStream decorate(IOContext context, byte[] bytes, int offset, int length)
        throws IOException {
      if (!UnsafeByteOperations.unsafeWrap(bytes, offset, length).isValidUtf8()
          && new ByteSourceJsonBootstrapper(context, bytes, offset, length).detectEncoding()
              == JsonEncoding.UTF8) {
        throw new JsonParseException(null, "Invalid UTF-8");
      }
      return null;
    }

    @Override
    public InputStream decorate(IOContext context, InputStream input) {
      return input;
    }

    @Override
    public Reader decorate(IOContext context, Reader reader) {
      return reader;
    }
  }
}
