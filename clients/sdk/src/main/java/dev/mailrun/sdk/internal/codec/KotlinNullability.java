package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;

/** Refuses null for one Kotlin property whose type is not nullable, and for such elements. */
record KotlinNullability(String propertyName, Field field, KotlinClass.DeclaredType type) {
  static List<KotlinNullability> listChecks(
      DeserializationConfig config, BeanDescription description) {
    List<KotlinNullability> checks = new ArrayList<>();
    if (CodecRules.isFirstStrict(config)) {
      return checks;
    }
    for (BeanPropertyDefinition property : description.findProperties()) {
      for (Field field : InstanceFields.listDeclared(description.getBeanClass())) {
        KotlinClass.Property declared =
            property.hasField() && field.equals(property.getField().getMember())
                ? KotlinClasses.findProperty(field)
                : null;
        // The field of a value class holds the wrapped value, which can be null.
        if (declared != null
            && !declared.isLateinit()
            && !KotlinValueClass.isUnboxed(declared.type(), field.getType())) {
          checks.add(new KotlinNullability(property.getName(), field, declared.type()));
        }
      }
    }
    return checks;
  }

  void checkValue(DeserializationContext context, BeanDeserializerBase deserializer, Object bean)
      throws JsonMappingException {
    if (!field.getDeclaringClass().isInstance(bean)) {
      return;
    }
    Object value = InstanceFields.getValue(field, bean);
    if (type.admitsValue(value)
        || (KotlinIntrospector.isActive(context.getConfig()) && type.tryBoxNulls(value))) {
      return;
    }
    SettableBeanProperty property = deserializer.findProperty(propertyName);
    if (property != null && !mayBeAssignedLater(property)) {
      throw createError(context, property);
    }
  }

  static JsonMappingException createError(
      DeserializationContext context, SettableBeanProperty property) {
    var error =
        MismatchedInputException.from(
            context.getParser(),
            property.getType(),
            "the field is missing, is null or contains null, and its Kotlin type is not nullable");
    error.prependPath(property.getMember().getDeclaringClass(), property.getName());
    return error;
  }

  private static boolean mayBeAssignedLater(SettableBeanProperty property) {
    return property.getAnnotation(JsonBackReference.class) != null
        || (property.hasValueDeserializer()
            && property.getValueDeserializer().getObjectIdReader() != null);
  }
}
