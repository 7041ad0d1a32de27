package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a class with an annotation of Jackson 3 that the mapper would ignore. It refers to no
 * class of Jackson 3, which an application need not have.
 */
final class Jackson3Guard extends NopAnnotationIntrospector
    implements CodecRules.CurrentIntrospector {
  /** Whether {@link Jackson3Introspector} can be loaded. */
  static final boolean HAS_JACKSON_3 =
      findClass("tools.jackson.databind.ValueDeserializer") != null;

  private static final long serialVersionUID = 1;
  static final String PACKAGE_NAME = "tools.jackson.databind.annotation";
  private static final @Nullable Class<?> SELF_SERIALIZING_TYPE =
      findClass("tools.jackson.databind.JacksonSerializable");

  /** The elements that {@link Jackson3Introspector} applies. Later releases may add others. */
  private static final Map<String, Set<String>> SUPPORTED_ELEMENTS_BY_ANNOTATION =
      Map.of(
          "JsonSerialize",
              Set.of(
                  "using",
                  "contentUsing",
                  "keyUsing",
                  "nullsUsing",
                  "as",
                  "keyAs",
                  "contentAs",
                  "typing",
                  "converter",
                  "contentConverter"),
          "JsonDeserialize",
              Set.of(
                  "using",
                  "contentUsing",
                  "keyUsing",
                  "builder",
                  "as",
                  "keyAs",
                  "contentAs",
                  "converter",
                  "contentConverter"),
          "JsonNaming", Set.of("value"),
          "EnumNaming", Set.of("value"),
          "JsonPOJOBuilder", Set.of("buildMethodName", "withPrefix"),
          "JacksonStdImpl", Set.of());

  private static final ClassValue<Optional<String>> REFUSAL_REASONS =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          if (ClassUtil.isJDKClass(type) || type.isPrimitive() || type.isArray()) {
            return Optional.empty();
          }
          return Stream.concat(
                  Reflection.listDeclaredElements(type).flatMap(Jackson3Guard::listRefusalReasons),
                  Stream.concat(
                          Stream.ofNullable(type.getSuperclass()),
                          Arrays.stream(type.getInterfaces()))
                      .flatMap(supertype -> get(supertype).stream()))
              .findFirst();
        }
      };

  /** Jackson asks this about every class, before any other annotation of its deserializer. */
  @Override
  public @Nullable Object findDeserializer(Annotated annotated) {
    refuseUnsupportedAnnotations(annotated);
    return null;
  }

  @Override
  public @Nullable Object findSerializer(Annotated annotated) {
    refuseUnsupportedAnnotations(annotated);
    return null;
  }

  /** A polymorphic class is first asked for its subtypes. */
  @Override
  public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
    refuseUnsupportedAnnotations(annotated);
    return null;
  }

  private static void refuseUnsupportedAnnotations(Annotated annotated) {
    if (annotated instanceof AnnotatedClass) {
      REFUSAL_REASONS
          .get(annotated.getRawType())
          .ifPresent(
              reason -> {
                throw new UnsupportedClassException(annotated.getRawType(), reason);
              });
    }
  }

  private static Stream<String> listRefusalReasons(AnnotatedElement element) {
    List<Annotation> annotations =
        Arrays.stream(element.getDeclaredAnnotations())
            .flatMap(
                annotation ->
                    annotation.annotationType().isAnnotationPresent(JacksonAnnotationsInside.class)
                        ? Arrays.stream(annotation.annotationType().getAnnotations())
                        : Stream.of(annotation))
            .toList();
    return annotations.stream()
        .filter(annotation -> annotation.annotationType().getPackageName().equals(PACKAGE_NAME))
        .filter(annotation -> !hasJackson2Equivalent(annotation, annotations))
        .flatMap(annotation -> Stream.ofNullable(findRefusalReason(annotation)));
  }

  private static boolean hasJackson2Equivalent(Annotation annotation, List<Annotation> siblings) {
    String name =
        JsonNaming.class.getPackageName() + "." + annotation.annotationType().getSimpleName();
    return siblings.stream().anyMatch(other -> other.annotationType().getName().equals(name));
  }

  private static @Nullable String findRefusalReason(Annotation annotation) {
    Class<? extends Annotation> type = annotation.annotationType();
    if (findClass(type.getName()) != type) {
      return "@" + type.getName() + " is from another class loader than the SDK's dependencies";
    }
    String remedy =
        " has no effect on the codec. Add the equivalent annotation of Jackson 2, or use another PayloadCodec";
    Set<String> supportedElements = SUPPORTED_ELEMENTS_BY_ANNOTATION.get(type.getSimpleName());
    if (supportedElements == null) {
      return "@" + type.getName() + remedy;
    }
    return Arrays.stream(type.getDeclaredMethods())
        .filter(element -> !supportedElements.contains(element.getName()))
        .filter(
            element ->
                !Objects.deepEquals(
                    Reflection.invokeMethod(element, annotation), element.getDefaultValue()))
        .map(element -> "the element " + element.getName() + " of @" + type.getName() + remedy)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code type} writes itself through Jackson 3, as its {@code JsonNode} does. */
  static boolean isSelfSerializing(Class<?> type) {
    return SELF_SERIALIZING_TYPE != null && SELF_SERIALIZING_TYPE.isAssignableFrom(type);
  }

  static @Nullable Class<?> findClass(String name) {
    try {
      return Class.forName(name, false, Jackson3Guard.class.getClassLoader());
    } catch (ClassNotFoundException | LinkageError e) {
      return null;
    }
  }
}
