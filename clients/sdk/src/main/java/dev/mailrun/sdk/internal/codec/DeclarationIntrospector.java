package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.annotation.Annotation;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Uses what a class file declares where Jackson 2 needs an annotation or a module: the subclasses
 * of a sealed class, and the names of a creator's parameters. Classes that are written for Jackson
 * 3 or Kotlin rely on both.
 */
final class DeclarationIntrospector extends NopAnnotationIntrospector
    implements CodecRules.CurrentIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
    if (!(annotated instanceof AnnotatedClass) || annotated.hasAnnotation(JsonSubTypes.class)) {
      return null;
    }
    Class<?> type = annotated.getRawType();
    KotlinClass kotlinClass = KotlinClasses.findClass(type);
    List<Class<?>> subclasses =
        type.isSealed()
            ? List.of(type.getPermittedSubclasses())
            : kotlinClass == null ? List.of() : kotlinClass.sealedSubclasses();
    return subclasses.isEmpty() || type.isEnum()
        ? null
        : subclasses.stream().map(NamedType::new).toList();
  }

  /** A name would make Jackson read an object for a single parameter, in place of its value. */
  @Override
  public @Nullable String findImplicitPropertyName(AnnotatedMember member) {
    if (!(member instanceof AnnotatedParameter parameter)
        || member.hasAnnotation(JsonProperty.class)) {
      return null;
    }
    var creator = (Executable) member.getMember();
    JsonCreator declared = creator.getAnnotation(JsonCreator.class);
    Parameter declaration = creator.getParameters()[parameter.getIndex()];
    boolean hasProperties =
        declared != null
            ? declared.mode() == JsonCreator.Mode.PROPERTIES
                || (declared.mode() == JsonCreator.Mode.DEFAULT
                    && creator.getParameterCount() > 1
                    && !hasAnnotatedParameter(creator, JacksonInject.class))
            : hasAnnotatedParameter(creator, JsonProperty.class);
    return hasProperties && declaration.isNamePresent() ? declaration.getName() : null;
  }

  private static boolean hasAnnotatedParameter(
      Executable creator, Class<? extends Annotation> annotation) {
    return Arrays.stream(creator.getParameters())
        .anyMatch(parameter -> parameter.isAnnotationPresent(annotation));
  }

  /**
   * Gives an {@code AtomicReference<Object>} the type of its getter's result. Lombok keeps the
   * value of a lazy getter in such a field, and casts it.
   */
  @Override
  public JavaType refineDeserializationType(
      MapperConfig<?> config, Annotated annotated, JavaType type) {
    if (!(annotated instanceof AnnotatedField field)
        || !type.hasRawClass(AtomicReference.class)
        || !type.getContentType().isJavaLangObject()) {
      return type;
    }
    return Arrays.stream(field.getDeclaringClass().getDeclaredMethods())
        .filter(method -> method.getParameterCount() == 0 && !method.isBridge())
        .filter(
            method -> method.getName().matches("(?i)(get|is)?" + Pattern.quote(field.getName())))
        .filter(
            method ->
                method.getReturnType() != void.class
                    && method.getReturnType() != AtomicReference.class)
        .findFirst()
        .map(getter -> field.getTypeContext().resolveType(getter.getGenericReturnType()))
        .map(
            result ->
                result.isPrimitive()
                    ? config.constructType(ClassUtil.wrapperType(result.getRawClass()))
                    : result)
        .map(type::withContentType)
        .orElse(type);
  }

  @Override
  public boolean hasIgnoreMarker(AnnotatedMember member) {
    return member instanceof AnnotatedField field
        && InstanceFields.isLazyDelegate(field.getAnnotated());
  }
}
