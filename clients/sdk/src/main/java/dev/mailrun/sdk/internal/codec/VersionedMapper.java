package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.base.ParserBase;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.InjectableValues;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CacheProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.DeserializerFactory;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.ser.DefaultSerializerProvider;
import com.fasterxml.jackson.databind.ser.SerializerFactory;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A mapper that, like its readers and writers, follows the {@link ThreadRules}. An application's
 * codec may call it directly. Each of the rules has its own cache of serializers and deserializers.
 */
final class VersionedMapper extends JsonMapper {
  private static final long serialVersionUID = 1;

  VersionedMapper(JsonFactory factory) {
    super(factory);
    _deserializationContext = new Context(_deserializationContext);
    _serializerProvider = new Provider(_serializerProvider);
  }

  private VersionedMapper(VersionedMapper source) {
    super(source);
  }

  @Override
  public JsonMapper copy() {
    return new VersionedMapper(this);
  }

  /** Jackson's Kotlin module takes the place of {@link KotlinIntrospector}. */
  @Override
  public ObjectMapper registerModule(com.fasterxml.jackson.databind.Module module) {
    if (module.getClass().getName().startsWith("com.fasterxml.jackson.module.kotlin.")) {
      setConfig(CodecRules.removeIntrospectors(_deserializationConfig, KotlinIntrospector.class));
      setConfig(CodecRules.removeIntrospectors(_serializationConfig, KotlinIntrospector.class));
    }
    return super.registerModule(module);
  }

  /** Jackson's own conversion bypasses {@link Context#readRootValue}. */
  @Override
  protected Object _convert(Object value, JavaType type) {
    if (findOtherRules(_deserializationConfig) == null && ThreadRules.findFixedRules() != null) {
      return super._convert(value, type);
    }
    try (var tokens = new TokenBuffer(this, false)) {
      writer().withoutRootName().writeValue(tokens, value);
      return readerFor(type).withoutRootName().readValue(tokens.asParser());
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Returns null if the thread needs no other rules than those of {@code config}. */
  private static @Nullable CodecRules findOtherRules(MapperConfig<?> config) {
    if (!CodecRules.of(config).equals(CodecRules.CURRENT)) {
      return null;
    }
    CodecRules rules = ThreadRules.selectRules();
    return rules.equals(CodecRules.CURRENT) ? null : rules;
  }

  private static final class Provider extends DefaultSerializerProvider {
    private static final long serialVersionUID = 1;

    private final transient Map<CodecRules, DefaultSerializerProvider> providersByRules =
        new ConcurrentHashMap<>();

    Provider(DefaultSerializerProvider source) {
      super(source);
    }

    private Provider(Provider source, CacheProvider cacheProvider) {
      super(source, cacheProvider);
    }

    @Override
    public DefaultSerializerProvider copy() {
      return new Provider(this);
    }

    @Override
    public DefaultSerializerProvider withCaches(CacheProvider cacheProvider) {
      return new Provider(this, cacheProvider);
    }

    @Override
    public DefaultSerializerProvider createInstance(
        SerializationConfig config, SerializerFactory factory) {
      CodecRules rules = findOtherRules(config);
      return rules == null
          ? new Instance(this, config, factory)
          : new Instance(
              providersByRules.computeIfAbsent(rules, unused -> copy()),
              rules.applyTo(config),
              factory);
    }
  }

  /** Serves one encoding, with the cache of its source. */
  private static final class Instance extends DefaultSerializerProvider {
    private static final long serialVersionUID = 1;

    Instance(SerializerProvider source, SerializationConfig config, SerializerFactory factory) {
      super(source, config, factory);
    }

    @Override
    public DefaultSerializerProvider createInstance(
        SerializationConfig config, SerializerFactory factory) {
      return new Instance(this, config, factory);
    }

    @Override
    public DefaultSerializerProvider withCaches(CacheProvider cacheProvider) {
      throw new UnsupportedOperationException("only a mapper's own provider has caches");
    }
  }

  private static final class Context extends DefaultDeserializationContext {
    private static final long serialVersionUID = 1;

    /** Jackson's own context, with the same settings. */
    private final DefaultDeserializationContext standard;

    private final transient Map<CodecRules, DefaultDeserializationContext> contextsByRules;

    Context(DefaultDeserializationContext standard) {
      super(standard);
      this.standard = standard;
      this.contextsByRules = new ConcurrentHashMap<>();
    }

    private Context(
        Context source,
        DeserializationConfig config,
        @Nullable JsonParser parser,
        @Nullable InjectableValues values) {
      super(source, config, parser, values);
      this.standard = source.standard;
      this.contextsByRules = source.contextsByRules;
    }

    @Override
    public DefaultDeserializationContext copy() {
      return new Context(standard.copy());
    }

    @Override
    public DefaultDeserializationContext with(DeserializerFactory factory) {
      return new Context(standard.with(factory));
    }

    @Override
    public DefaultDeserializationContext withCaches(CacheProvider cacheProvider) {
      return new Context(standard.withCaches(cacheProvider));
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
    public @Nullable Object readRootValue(
        JsonParser parser, JavaType type, JsonDeserializer<Object> deserializer, Object target)
        throws IOException {
      Object value =
          CodecRules.of(_config).equals(CodecRules.CURRENT)
              ? SharedValues.readAndCompare(
                  parser,
                  type,
                  target,
                  (tokens, updated) -> readWithThreadRules(tokens, type, deserializer, updated))
              : readWithThreadRules(parser, type, deserializer, target);
      // A deserializer that reads a nested value through its parser also gets here.
      if (parser instanceof ParserBase && parser.getParsingContext().inRoot()) {
        StrictJson.refuseTrailingTokens(parser);
      }
      return value;
    }

    private Object readWithThreadRules(
        JsonParser parser,
        JavaType type,
        JsonDeserializer<Object> deserializer,
        @Nullable Object target)
        throws IOException {
      CodecRules rules = findOtherRules(_config);
      Object value;
      if (rules == null) {
        value = super.readRootValue(parser, type, deserializer, target);
        if (CodecRules.of(_config).equals(CodecRules.CURRENT)) {
          SharedSets.inspectValue(type, value);
        }
      } else {
        DefaultDeserializationContext context =
            contextsByRules
                .computeIfAbsent(rules, unused -> standard.copy())
                .createInstance(rules.applyTo(_config), parser, _injectableValues);
        value =
            context.readRootValue(parser, type, context.findRootValueDeserializer(type), target);
        context.checkUnresolvedObjectId();
      }
      return value;
    }
  }
}
