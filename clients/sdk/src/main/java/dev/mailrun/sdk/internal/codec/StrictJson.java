package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.cfg.MutableCoercionConfig;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdKeySerializers;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.mailrun.protocol.Limits;
import java.io.IOException;
import java.time.ZonedDateTime;

/** The settings under which Jackson returns what was written, or throws. */
public final class StrictJson {
  private StrictJson() {}

  static JsonFactory createFactory() {
    // Whatever fits into a payload must be readable.
    var readLimits =
        StreamReadConstraints.builder()
            .maxNumberLength(Limits.MAX_PAYLOAD_BYTES)
            .maxNameLength(Limits.MAX_PAYLOAD_BYTES)
            .build();
    // Jackson's default pool is a ThreadLocal, which a handler's thread clears after each task.
    return JsonFactories.createBuilder()
        .streamReadConstraints(readLimits)
        .recyclerPool(new StripedBufferPool())
        .build();
  }

  public static JsonMapper.Builder createMapperBuilder() {
    return new JsonMapper.Builder(new VersionedMapper(createFactory()))
        .addModules(new JavaTimeModule(), new Jdk8Module(), new StrictModule())
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
        .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .disable(MapperFeature.USE_GETTERS_AS_SETTERS)
        .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
        .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
        .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
        .defaultLeniency(false)
        .withCoercionConfigDefaults(StrictJson::refuseBlankStrings)
        .withCoercionConfig(Boolean.class, StrictJson::refuseIntegers)
        .withCoercionConfig(boolean.class, StrictJson::refuseIntegers)
        .withCoercionConfig(Character.class, StrictJson::refuseIntegers)
        .withCoercionConfig(char.class, StrictJson::refuseIntegers);
  }

  /** Returns whether {@code mapper} is from {@link #createMapperBuilder}. */
  public static boolean isStrict(ObjectMapper mapper) {
    return mapper.getRegisteredModuleIds().contains(StrictModule.class.getName());
  }

  /**
   * Throws if text follows the root value. Jackson's FAIL_ON_TRAILING_TOKENS would also fail a
   * deserializer that reads a nested value through its parser.
   */
  public static void refuseTrailingTokens(JsonParser parser) throws IOException {
    JsonToken token = parser.nextToken();
    if (token != null) {
      throw new JsonParseException(
          parser, "Trailing token (of type " + token + ") found after value");
    }
  }

  /** Returns false for a serializer that an application or a module has for a specific class. */
  static boolean isGeneric(Object serializer) {
    return TypeIds.isTypedSerializer(serializer)
        || serializer.getClass().getName().startsWith("com.fasterxml.jackson.databind.");
  }

  /** Returns false for an application's own serializer or deserializer, which is left as it is. */
  static boolean isBuiltIn(Object handler) {
    return handler.getClass().getName().startsWith("com.fasterxml.jackson.");
  }

  private static void refuseBlankStrings(MutableCoercionConfig config) {
    config
        .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail)
        .setAcceptBlankAsEmpty(true);
  }

  private static void refuseIntegers(MutableCoercionConfig config) {
    config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail);
  }

  private static final class StrictModule extends SimpleModule {
    private static final long serialVersionUID = 1;

    StrictModule() {
      super(StrictModule.class.getName());
      addDeserializer(Number.class, new ExactNumbers.UntypedDeserializer());
      // Jackson's own key serializer drops the region; the fallback calls toString.
      addKeySerializer(
          ZonedDateTime.class,
          StdKeySerializers.getFallbackKeySerializer(null, ZonedDateTime.class, null));
    }

    @Override
    public void setupModule(SetupContext context) {
      super.setupModule(context);
      context.insertAnnotationIntrospector(new FieldIntrospector());
      context.insertAnnotationIntrospector(new Jackson3Guard());
      context.insertAnnotationIntrospector(new VersionDependence());
      context.appendAnnotationIntrospector(new ForeignNames());
      if (Jackson3Guard.HAS_JACKSON_3) {
        context.appendAnnotationIntrospector(Jackson3Introspector.create());
      }
      context.appendAnnotationIntrospector(new KotlinIntrospector());
      context.appendAnnotationIntrospector(new DeclarationIntrospector());
      context.addValueInstantiators(new ConstructorlessInstantiators());
      context.addValueInstantiators(new KotlinCollections());
      context.addAbstractTypeResolver(new SetTypeResolver());
      // Later modifiers are applied first.
      context.addBeanDeserializerModifier(new AliasConflicts());
      context.addBeanDeserializerModifier(new JsonNullables.DeserializerModifier());
      context.addBeanDeserializerModifier(new Constants());
      context.addBeanDeserializerModifier(new ValueShapes.DeserializerModifier());
      context.addBeanDeserializerModifier(new RecordDeserializer.Modifier());
      context.addBeanDeserializerModifier(new RequiredFields());
      context.addBeanDeserializerModifier(new ExactNumbers());
      context.addBeanDeserializerModifier(new ExactDates());
      context.addBeanDeserializerModifier(new ExactKeys());
      context.addBeanDeserializerModifier(new SqlTimestamps.DeserializerModifier());
      context.addBeanDeserializerModifier(new TextualTimes());
      context.addBeanSerializerModifier(new SqlTimestamps.SerializerModifier());
      context.addBeanSerializerModifier(new JsonNullables.SerializerModifier());
      context.addBeanSerializerModifier(new ValueShapes.SerializerModifier());
      context.addBeanSerializerModifier(new TypeIds());
      context.addBeanSerializerModifier(new TransientProperties());
      context.addDeserializationProblemHandler(new UnknownNullFieldHandler());
    }
  }

  /** Skips an unknown field that is null, because no value is lost. */
  private static final class UnknownNullFieldHandler extends DeserializationProblemHandler {
    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        JsonDeserializer<?> deserializer,
        Object beanOrClass,
        String propertyName) {
      return parser.hasToken(JsonToken.VALUE_NULL);
    }
  }
}
