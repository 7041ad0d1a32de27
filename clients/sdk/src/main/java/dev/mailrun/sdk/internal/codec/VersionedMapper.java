package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.InjectableValues;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.cfg.CacheProvider;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.DeserializerFactory;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A mapper that, like its readers, decodes by the rules that {@link VersionedCodec} has set for the
 * calling thread. An application's codec may call it directly.
 */
final class VersionedMapper extends JsonMapper {
  private static final long serialVersionUID = 1;

  VersionedMapper(JsonFactory factory) {
    super(factory);
    _deserializationContext = new Context(_deserializationContext);
  }

  private VersionedMapper(VersionedMapper source) {
    super(source);
  }

  @Override
  public JsonMapper copy() {
    return new VersionedMapper(this);
  }

  /** Jackson's own conversion bypasses {@link Context#readRootValue}. */
  @Override
  protected Object _convert(Object value, JavaType type) {
    if (!needsEarlierRules(_deserializationConfig)) {
      return super._convert(value, type);
    }
    try (var tokens = new TokenBuffer(this, false)) {
      writeValue(tokens, value);
      return readValue(tokens.asParser(), type);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static boolean needsEarlierRules(DeserializationConfig config) {
    return !CodecVersion.isFirstStrict(config) && VersionedCodec.needsFirstStrict();
  }

  private static final class Context extends DefaultDeserializationContext {
    private static final long serialVersionUID = 1;

    /** Has the same settings, but its own cache, because deserializers depend on the rules. */
    private final DefaultDeserializationContext firstStrictContext;

    Context(DefaultDeserializationContext firstStrictContext) {
      super(firstStrictContext);
      this.firstStrictContext = firstStrictContext;
    }

    private Context(
        Context source,
        DeserializationConfig config,
        @Nullable JsonParser parser,
        @Nullable InjectableValues values) {
      super(source, config, parser, values);
      this.firstStrictContext = source.firstStrictContext;
    }

    @Override
    public DefaultDeserializationContext copy() {
      return new Context(firstStrictContext.copy());
    }

    @Override
    public DefaultDeserializationContext with(DeserializerFactory factory) {
      return new Context(firstStrictContext.with(factory));
    }

    @Override
    public DefaultDeserializationContext withCaches(CacheProvider cacheProvider) {
      return new Context(firstStrictContext.withCaches(cacheProvider));
    }

    @Override
    public DefaultDeserializationContext createInstance(
        DeserializationConfig config, JsonParser parser, InjectableValues values) {
      return new Context(this, config, parser, values);
    }

    @Override
    public DefaultDeserializationContext createDummyInstance(DeserializationConfig config) {
      return new Context(this, config, null, null);
    }

    @Override
    public Object readRootValue(
        JsonParser parser, JavaType type, JsonDeserializer<Object> deserializer, Object target)
        throws IOException {
      if (!needsEarlierRules(_config)) {
        return super.readRootValue(parser, type, deserializer, target);
      }
      DefaultDeserializationContext context =
          firstStrictContext.createInstance(
              CodecVersion.toFirstStrict(_config), parser, _injectableValues);
      Object value =
          context.readRootValue(parser, type, context.findRootValueDeserializer(type), target);
      context.checkUnresolvedObjectId();
      return value;
    }
  }
}
