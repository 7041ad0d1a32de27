package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.type.MapLikeType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.lang.annotation.Annotation;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.EnumNaming;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Applies the annotations of Jackson 3's databind package, which Jackson 2 does not know. Those of
 * {@code com.fasterxml.jackson.annotation} are common to both. It follows Jackson's own
 * introspector, so an equivalent annotation of Jackson 2 takes precedence.
 */
final class Jackson3Introspector extends NopAnnotationIntrospector
    implements CodecRules.CurrentIntrospector {
  private static final long serialVersionUID = 1;

  /** Returns a supertype, so that a caller links to this class only when it calls this. */
  static AnnotationIntrospector create() {
    return new Jackson3Introspector();
  }

  @Override
  public @Nullable Object findDeserializer(Annotated annotated) {
    Class<?> type = findClass(annotated, JsonDeserialize.class, JsonDeserialize::using);
    if (type == null
        && annotated instanceof AnnotatedClass
        && tools.jackson.databind.JsonNode.class.isAssignableFrom(annotated.getRawType())) {
      return Jackson3Adapters.createTreeDeserializer(annotated.getRawType());
    }
    return type == null ? null : Jackson3Adapters.adaptDeserializer(type);
  }

  @Override
  public @Nullable Object findContentDeserializer(Annotated annotated) {
    return adaptClass(
        annotated,
        JsonDeserialize.class,
        JsonDeserialize::contentUsing,
        Jackson3Adapters::adaptDeserializer);
  }

  @Override
  public @Nullable Object findKeyDeserializer(Annotated annotated) {
    return adaptClass(
        annotated,
        JsonDeserialize.class,
        JsonDeserialize::keyUsing,
        Jackson3Adapters::adaptKeyDeserializer);
  }

  @Override
  public @Nullable Object findDeserializationConverter(Annotated annotated) {
    return adaptClass(
        annotated,
        JsonDeserialize.class,
        JsonDeserialize::converter,
        Jackson3Adapters::adaptReadConverter);
  }

  @Override
  public @Nullable Object findDeserializationContentConverter(AnnotatedMember member) {
    return adaptClass(
        member,
        JsonDeserialize.class,
        JsonDeserialize::contentConverter,
        Jackson3Adapters::adaptReadConverter);
  }

  @Override
  public @Nullable Object findSerializer(Annotated annotated) {
    Class<?> type = findClass(annotated, JsonSerialize.class, JsonSerialize::using);
    if (type == null
        && annotated instanceof AnnotatedClass
        && tools.jackson.databind.JacksonSerializable.class.isAssignableFrom(
            annotated.getRawType())) {
      return Jackson3Adapters.createSelfSerializer();
    }
    return type == null ? null : Jackson3Adapters.adaptSerializer(type);
  }

  @Override
  public @Nullable Object findContentSerializer(Annotated annotated) {
    return adaptClass(
        annotated,
        JsonSerialize.class,
        JsonSerialize::contentUsing,
        Jackson3Adapters::adaptSerializer);
  }

  @Override
  public @Nullable Object findNullSerializer(Annotated annotated) {
    return adaptClass(
        annotated,
        JsonSerialize.class,
        JsonSerialize::nullsUsing,
        Jackson3Adapters::adaptSerializer);
  }

  @Override
  public @Nullable Object findKeySerializer(Annotated annotated) {
    return adaptClass(
        annotated,
        JsonSerialize.class,
        JsonSerialize::keyUsing,
        Jackson3Adapters::adaptKeySerializer);
  }

  @Override
  public @Nullable Object findSerializationConverter(Annotated annotated) {
    return adaptClass(
        annotated,
        JsonSerialize.class,
        JsonSerialize::converter,
        Jackson3Adapters::adaptWriteConverter);
  }

  @Override
  public @Nullable Object findSerializationContentConverter(AnnotatedMember member) {
    return adaptClass(
        member,
        JsonSerialize.class,
        JsonSerialize::contentConverter,
        Jackson3Adapters::adaptWriteConverter);
  }

  @Override
  public com.fasterxml.jackson.databind.annotation.JsonSerialize.@Nullable Typing
      findSerializationTyping(Annotated annotated) {
    JsonSerialize settings = annotated.getAnnotation(JsonSerialize.class);
    return settings == null
        ? null
        : com.fasterxml.jackson.databind.annotation.JsonSerialize.Typing.valueOf(
            settings.typing().name());
  }

  /** The annotation makes a member a property, also one that is not visible. */
  @Override
  public @Nullable PropertyName findNameForSerialization(Annotated annotated) {
    return annotated.hasAnnotation(JsonSerialize.class) ? PropertyName.USE_DEFAULT : null;
  }

  @Override
  public @Nullable PropertyName findNameForDeserialization(Annotated annotated) {
    return annotated.hasAnnotation(JsonDeserialize.class) ? PropertyName.USE_DEFAULT : null;
  }

  @Override
  public @Nullable Object findNamingStrategy(AnnotatedClass type) {
    JsonNaming naming = type.getAnnotation(JsonNaming.class);
    return naming == null
        ? null
        : Jackson3Adapters.adaptNamingStrategy(type.getRawType(), naming.value());
  }

  /** Accepts the Java name too. The clients of 0.3.0, which ignore the annotation, write that. */
  @Override
  public @Nullable List<PropertyName> findPropertyAliases(Annotated annotated) {
    if (!(annotated instanceof AnnotatedMember member)
        || !(member.getTypeContext() instanceof AnnotatedClass owner)
        || !owner.hasAnnotation(JsonNaming.class)
        || member.hasAnnotation(JsonProperty.class)) {
      return null;
    }
    return List.of(PropertyName.construct(ForeignNames.findJavaName(member)));
  }

  @Override
  public @Nullable Object findEnumNamingStrategy(MapperConfig<?> config, AnnotatedClass type) {
    EnumNaming naming = type.getAnnotation(EnumNaming.class);
    return naming == null
        ? null
        : Jackson3Adapters.adaptEnumNamingStrategy(type.getRawType(), naming.value());
  }

  @Override
  public @Nullable Class<?> findPOJOBuilder(AnnotatedClass type) {
    return findClass(type, JsonDeserialize.class, JsonDeserialize::builder);
  }

  @Override
  public JsonPOJOBuilder.@Nullable Value findPOJOBuilderConfig(AnnotatedClass type) {
    var settings = type.getAnnotation(tools.jackson.databind.annotation.JsonPOJOBuilder.class);
    return settings == null
        ? null
        : new JsonPOJOBuilder.Value(settings.buildMethodName(), settings.withPrefix());
  }

  @Override
  public JavaType refineDeserializationType(
      MapperConfig<?> config, Annotated annotated, JavaType type) {
    JsonDeserialize settings = annotated.getAnnotation(JsonDeserialize.class);
    return settings == null
        ? type
        : refineType(
            type,
            settings.as(),
            settings.keyAs(),
            settings.contentAs(),
            (part, target) -> config.getTypeFactory().constructSpecializedType(part, target));
  }

  @Override
  public JavaType refineSerializationType(
      MapperConfig<?> config, Annotated annotated, JavaType type) {
    JsonSerialize settings = annotated.getAnnotation(JsonSerialize.class);
    TypeFactory factory = config.getTypeFactory();
    return settings == null
        ? type
        : refineType(
            type,
            settings.as(),
            settings.keyAs(),
            settings.contentAs(),
            (part, target) ->
                part.hasRawClass(target)
                    ? part.withStaticTyping()
                    : part.isTypeOrSubTypeOf(target)
                        ? factory.constructGeneralizedType(part, target)
                        : factory.constructSpecializedType(part, target));
  }

  private static JavaType refineType(
      JavaType type,
      Class<?> valueClass,
      Class<?> keyClass,
      Class<?> contentClass,
      BiFunction<JavaType, Class<?>, JavaType> refiner) {
    boolean isBoxing = type.isPrimitive() != valueClass.isPrimitive();
    JavaType refined =
        valueClass == Void.class || isBoxing ? type : refiner.apply(type, valueClass);
    if (keyClass != Void.class && refined instanceof MapLikeType map) {
      refined = map.withKeyType(refiner.apply(map.getKeyType(), keyClass));
    }
    return contentClass == Void.class || refined.getContentType() == null
        ? refined
        : refined.withContentType(refiner.apply(refined.getContentType(), contentClass));
  }

  private static <A extends Annotation> @Nullable Object adaptClass(
      Annotated annotated,
      Class<A> annotationType,
      Function<A, Class<?>> element,
      Function<Class<?>, Object> adapter) {
    Class<?> type = findClass(annotated, annotationType, element);
    return type == null ? null : adapter.apply(type);
  }

  /** Returns null if the annotation is absent, or if {@code element} has its default. */
  private static <A extends Annotation> @Nullable Class<?> findClass(
      Annotated annotated, Class<A> annotationType, Function<A, Class<?>> element) {
    A annotation = annotated.getAnnotation(annotationType);
    Class<?> type = annotation == null ? Void.class : element.apply(annotation);
    return type == Void.class
            || type == ValueDeserializer.None.class
            || type == ValueSerializer.None.class
            || type == tools.jackson.databind.KeyDeserializer.None.class
            || type == tools.jackson.databind.util.Converter.None.class
        ? null
        : type;
  }
}
