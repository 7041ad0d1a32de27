package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Omits a transient field that has a getter, unless an annotation names it as a property. Jackson's
 * PROPAGATE_TRANSIENT_MARKER would also stop reading it, and earlier histories contain such fields.
 * It also omits the getter of an ignored field such as {@code xToken}, which Jackson does not link.
 */
final class TransientProperties extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription description, List<BeanPropertyWriter> writers) {
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (isTransient(description.getBeanClass(), property)) {
        writers.removeIf(writer -> writer.getName().equals(property.getName()));
      }
    }
    return writers;
  }

  static boolean isTransient(Class<?> type, BeanPropertyDefinition property) {
    return !hasAnnotatedGetter(property)
        && InstanceFields.hasExcludedField(type, property.getInternalName());
  }

  static boolean hasAnnotatedGetter(BeanPropertyDefinition property) {
    AnnotatedMember getter = property.getGetter();
    return getter != null
        && (getter.hasAnnotation(JsonProperty.class) || getter.hasAnnotation(JsonGetter.class));
  }

  /** Returns the transient field whose value the annotated getter of {@code property} writes. */
  static @Nullable Field findStoredField(Class<?> type, BeanPropertyDefinition property) {
    if (!hasAnnotatedGetter(property)
        || !InstanceFields.hasExcludedField(type, property.getInternalName())) {
      return null;
    }
    AnnotatedMember getter = property.getGetter();
    JsonProperty annotation = getter.getAnnotation(JsonProperty.class);
    if ((annotation != null
            && annotation.access() != JsonProperty.Access.AUTO
            && annotation.access() != JsonProperty.Access.READ_WRITE)
        || getter.hasAnnotation(JsonSerialize.class)
        || getter.hasAnnotation(JsonRawValue.class)) {
      return null;
    }
    return InstanceFields.listWithTransient(type)
        .filter(field -> !field.isAnnotationPresent(JsonIgnore.class))
        .filter(field -> InstanceFields.hasName(field, property.getInternalName()))
        .filter(field -> hasJsonOfGetter(field, getter))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the type of {@code field} can hold the JSON that {@code getter} writes. */
  static boolean hasJsonOfGetter(Field field, AnnotatedMember getter) {
    JavaType written =
        getter.getType().isReferenceType()
            ? getter.getType().getReferencedType()
            : getter.getType();
    return field.getType() == getter.getRawType()
        || generalizeClass(written.getRawClass())
            .isAssignableFrom(generalizeClass(field.getType()));
  }

  /** Maps classes that have the same JSON to one class. */
  private static Class<?> generalizeClass(Class<?> type) {
    return Collection.class.isAssignableFrom(type)
        ? Collection.class
        : MethodType.methodType(type).wrap().returnType();
  }
}
