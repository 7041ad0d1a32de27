package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.util.List;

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
    AnnotatedMember getter = property.getGetter();
    return (getter == null
            || !(getter.hasAnnotation(JsonProperty.class)
                || getter.hasAnnotation(JsonGetter.class)))
        && InstanceFields.hasExcludedField(type, property.getInternalName());
  }
}
