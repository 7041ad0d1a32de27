package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the name that another JSON library's annotation gives a field. Jackson would drop that
 * key as unknown, and leave an optional field null.
 */
final class ForeignNames extends NopAnnotationIntrospector
    implements CodecRules.CurrentIntrospector {
  private static final long serialVersionUID = 1;

  private static final Map<String, String> NAME_ELEMENTS_BY_ANNOTATION =
      Map.of(
          "com.google.gson.annotations.SerializedName", "value",
          "com.squareup.moshi.Json", "name",
          "jakarta.json.bind.annotation.JsonbProperty", "value",
          "kotlinx.serialization.SerialName", "value");

  private static final ClassValue<Boolean> HAS_FOREIGN_NAMES =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Reflection.listDeclaredElements(type)
              .flatMap(element -> Arrays.stream(element.getAnnotations()))
              .anyMatch(annotation -> findDeclaredName(annotation) != null);
        }
      };

  @Override
  public @Nullable List<PropertyName> findPropertyAliases(Annotated annotated) {
    if (!(annotated instanceof AnnotatedMember member)
        || member.getMember() == null
        || member.hasAnnotation(JsonProperty.class)) {
      return null;
    }
    if (!HAS_FOREIGN_NAMES.get(member.getDeclaringClass())) {
      return null;
    }
    String name = findJavaName(member);
    List<PropertyName> aliases =
        Reflection.listDeclaredElements(member.getDeclaringClass())
            .filter(element -> belongsToProperty(element, member, name))
            .flatMap(element -> Arrays.stream(element.getAnnotations()))
            .flatMap(annotation -> Stream.ofNullable(findDeclaredName(annotation)))
            .filter(alias -> !alias.isEmpty() && !alias.equals(name))
            .distinct()
            .map(PropertyName::construct)
            .toList();
    return aliases.isEmpty() ? null : aliases;
  }

  /** Returns the name of the property that {@code member} assigns, without any annotation. */
  static String findJavaName(AnnotatedMember member) {
    if (member instanceof AnnotatedParameter parameter) {
      KotlinClass.Creator creator = KotlinClasses.findCreator(parameter.getMember());
      return creator != null
          ? creator.parameters().get(parameter.getIndex()).name()
          : getDeclaration(parameter).getName();
    }
    return member instanceof AnnotatedMethod
        ? FieldIntrospector.toBeanName(member.getName().replaceFirst("^(set|with)(?=\\p{Lu})", ""))
        : member.getName();
  }

  private static Parameter getDeclaration(AnnotatedParameter parameter) {
    return ((Executable) parameter.getMember()).getParameters()[parameter.getIndex()];
  }

  /** Kotlin keeps the annotations of a property on a method such as {@code getId$annotations}. */
  private static boolean belongsToProperty(
      AnnotatedElement element, AnnotatedMember member, String name) {
    return switch (element) {
      case Field field -> field.getName().equalsIgnoreCase(name);
      case Method method ->
          method
              .getName()
              .matches("(?i)(get|set|is)?" + Pattern.quote(name) + "(-.*)?(\\$annotations)?");
      default ->
          member instanceof AnnotatedParameter parameter
              && element.equals(getDeclaration(parameter));
    };
  }

  private static @Nullable String findDeclaredName(Annotation annotation) {
    Class<?> type = annotation.annotationType();
    String element = NAME_ELEMENTS_BY_ANNOTATION.get(type.getName());
    return element == null
        ? null
        : (String) Reflection.invokeMethod(Reflection.getMethod(type, element), annotation);
  }
}
