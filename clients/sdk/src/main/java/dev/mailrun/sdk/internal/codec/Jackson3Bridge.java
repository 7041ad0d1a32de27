package dev.mailrun.sdk.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.type.ResolvedRecursiveType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.PropertyMetadata;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotationMap;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs an application's Jackson 3 code for one value, with a parser or generator and a context of
 * Jackson 3. The value passes between the two libraries as JSON text.
 */
final class Jackson3Bridge {
  /**
   * Maps the nested values that such code reads or writes through its context. It has no table of
   * names, as {@link JsonFactories} explains.
   */
  static final JsonMapper MAPPER =
      JsonMapper.builder(
              tools.jackson.core.json.JsonFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .findAndAddModules()
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
          .build();

  private static final JsonFactory FACTORY = StrictJson.createFactory();
  private static final byte[] JSON_NULL = "null".getBytes(UTF_8);

  private Jackson3Bridge() {}

  /** Calls {@code reader} at the first token of the current value of {@code source}. */
  static @Nullable Object readValue(
      JsonParser source,
      BiFunction<tools.jackson.core.JsonParser, DeserializationContext, @Nullable Object> reader)
      throws IOException {
    var json = new ByteArrayOutputStream();
    try (JsonGenerator target = FACTORY.createGenerator(json)) {
      copyValue(source, target);
    }
    try (var parser = MAPPER.createParser(json.toByteArray())) {
      parser.nextToken();
      return reader.apply(parser, (DeserializationContext) parser.objectReadContext());
    } catch (tools.jackson.core.JacksonException e) {
      throw JsonMappingException.from(source, e.getOriginalMessage(), e);
    }
  }

  static void writeValue(
      JsonGenerator target,
      BiConsumer<tools.jackson.core.JsonGenerator, SerializationContext> writer)
      throws IOException {
    try (JsonParser source = writeJson(writer)) {
      if (source.nextToken() == null) {
        throw JsonMappingException.from(target, "the serializer has written no value");
      }
      copyValue(source, target);
    }
  }

  /** Returns the name that {@code writer} writes as a key. */
  static String writeKey(BiConsumer<tools.jackson.core.JsonGenerator, SerializationContext> writer)
      throws IOException {
    try (JsonParser source =
        writeJson(
            (json, context) -> {
              json.writeStartObject();
              writer.accept(json, context);
              json.writeNull();
              json.writeEndObject();
            })) {
      source.nextToken();
      return source.nextFieldName();
    }
  }

  private static JsonParser writeJson(
      BiConsumer<tools.jackson.core.JsonGenerator, SerializationContext> writer)
      throws IOException {
    var json = new ByteArrayOutputStream();
    try (var generator = MAPPER.createGenerator(json)) {
      writer.accept(generator, (SerializationContext) generator.objectWriteContext());
    } catch (tools.jackson.core.JacksonException e) {
      throw new JsonMappingException(null, e.getOriginalMessage(), e);
    }
    return FACTORY.createParser(json.toByteArray());
  }

  static <T extends @Nullable Object> T callWithReadContext(
      Function<DeserializationContext, T> action) {
    try (var parser = MAPPER.createParser(JSON_NULL)) {
      return action.apply((DeserializationContext) parser.objectReadContext());
    }
  }

  static <T extends @Nullable Object> T callWithWriteContext(
      Function<SerializationContext, T> action) {
    try (var generator = MAPPER.createGenerator(new ByteArrayOutputStream())) {
      return action.apply((SerializationContext) generator.objectWriteContext());
    }
  }

  /** Copies a value, or the rest of an object whose type ID has been read. */
  private static void copyValue(JsonParser source, JsonGenerator target) throws IOException {
    JsonToken token = source.currentToken();
    int depth = 0;
    if (token == JsonToken.FIELD_NAME || token == JsonToken.END_OBJECT) {
      target.writeStartObject();
      depth++;
    }
    while (token != null) {
      if (token == JsonToken.VALUE_NUMBER_FLOAT) {
        // A conversion to double would round it.
        target.writeNumber(source.getText());
      } else {
        target.copyCurrentEvent(source);
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      token = depth == 0 ? null : source.nextToken();
    }
  }

  static JavaType toJackson3(com.fasterxml.jackson.databind.JavaType type) {
    var factory = MAPPER.getTypeFactory();
    if (type.isArrayType()) {
      return factory.constructArrayType(toJackson3(type.getContentType()));
    }
    List<com.fasterxml.jackson.databind.JavaType> parameters =
        type.getBindings().getTypeParameters();
    return parameters.isEmpty() || type instanceof ResolvedRecursiveType
        ? factory.constructType(type.getRawClass())
        : factory.constructParametricType(
            type.getRawClass(),
            parameters.stream().map(Jackson3Bridge::toJackson3).toArray(JavaType[]::new));
  }

  static com.fasterxml.jackson.databind.JavaType toJackson2(JavaType type) {
    TypeFactory factory = TypeFactory.defaultInstance();
    if (type.isArrayType()) {
      return factory.constructArrayType(toJackson2(type.getContentType()));
    }
    List<JavaType> parameters = type.getBindings().getTypeParameters();
    return parameters.isEmpty() || type instanceof tools.jackson.databind.type.ResolvedRecursiveType
        ? factory.constructType(type.getRawClass())
        : factory.constructParametricType(
            type.getRawClass(),
            parameters.stream()
                .map(Jackson3Bridge::toJackson2)
                .toArray(com.fasterxml.jackson.databind.JavaType[]::new));
  }

  /**
   * Describes {@code property} to a contextual serializer or deserializer, with all its
   * annotations.
   */
  static @Nullable BeanProperty toJackson3(
      DatabindContext context, com.fasterxml.jackson.databind.@Nullable BeanProperty property) {
    if (property == null) {
      return null;
    }
    com.fasterxml.jackson.databind.introspect.AnnotatedMember source = property.getMember();
    tools.jackson.databind.introspect.AnnotatedMember member = null;
    if (source != null && source.getMember() != null) {
      List<Annotation> annotations = new ArrayList<>();
      source.getAllAnnotations().annotations().forEach(annotations::add);
      AnnotationMap annotationMap = AnnotationMap.of(annotations);
      var owner = context.introspectClassAnnotations(source.getDeclaringClass());
      member =
          switch (source.getMember()) {
            case Field field -> new AnnotatedField(owner, field, annotationMap);
            case Method method when source instanceof AnnotatedMethod ->
                new tools.jackson.databind.introspect.AnnotatedMethod(
                    owner, method, annotationMap, null);
            default -> convertParameter(owner, (AnnotatedParameter) source, annotationMap);
          };
    }
    return new BeanProperty.Std(
        PropertyName.construct(property.getName()),
        toJackson3(property.getType()),
        null,
        member,
        PropertyMetadata.STD_REQUIRED_OR_OPTIONAL);
  }

  private static tools.jackson.databind.introspect.AnnotatedMember convertParameter(
      tools.jackson.databind.introspect.AnnotatedClass owner,
      AnnotatedParameter source,
      AnnotationMap annotations) {
    var creator =
        source.getMember() instanceof Method method
            ? new tools.jackson.databind.introspect.AnnotatedMethod(owner, method, null, null)
            : new tools.jackson.databind.introspect.AnnotatedConstructor(
                owner, (Constructor<?>) source.getMember(), null, null);
    return new tools.jackson.databind.introspect.AnnotatedParameter(
        creator, toJackson3(source.getType()), owner, annotations, source.getIndex());
  }
}
