package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the classes for which a decoding could lose a value unnoticed.
 *
 * <p>The JSON of a property that has only a getter is ignored as derived. That is right if the JSON
 * assigns every field of the class. Otherwise the getter may show a field that nothing assigns, and
 * whether it does is undecidable. An annotation that omits entries of a map is refused because
 * Jackson compares its names with keys of any type, and so omits too many or too few.
 */
public final class ValueShapes {
  /** A collection class can be its own element type. */
  private static final int MAX_NESTING_DEPTH = 16;

  private ValueShapes() {}

  /** Returns the stored fields that do not have the name of a settable property. */
  static List<Field> listUnassignedFields(BeanDescription description) {
    return InstanceFields.listDeclared(description.getBeanClass()).stream()
        .filter(field -> !InstanceFields.isExcluded(field))
        .filter(
            field ->
                description.findProperties().stream()
                    .filter(property -> property.getMutator() != null)
                    .noneMatch(
                        property -> InstanceFields.hasName(field, property.getInternalName())))
        .toList();
  }

  /**
   * Returns the unassigned field that has the name and type of a getter, ignoring case, or null.
   */
  static @Nullable Field findNamedField(
      BeanDescription description, BeanPropertyDefinition property) {
    return listUnassignedFields(description).stream()
        .filter(field -> isFieldOfGetter(field, property))
        .findFirst()
        .orElse(null);
  }

  private static boolean isFieldOfGetter(Field field, BeanPropertyDefinition property) {
    return property.hasGetter()
        && InstanceFields.hasName(field, property.getInternalName())
        && TransientProperties.hasJsonOfGetter(field, property.getGetter());
  }

  /** Returns a mutator that refuses every object of the class, or null if the getter is derived. */
  static @Nullable PropertyMutator findRefusal(
      BeanDescription description, BeanPropertyDefinition property) {
    boolean hasOwnField =
        InstanceFields.listDeclared(description.getBeanClass()).stream()
            .anyMatch(field -> isFieldOfGetter(field, property));
    Field unmappedField =
        listUnassignedFields(description).stream()
            .filter(field -> !isMapped(description, field))
            .findFirst()
            .orElse(null);
    // Jackson passes the message of an exception to its constructor only if it is no property.
    if (hasOwnField || unmappedField == null || description.getType().isThrowable()) {
      return null;
    }
    String reason =
        "its getter %s() has no setter and no field of its name, and no property assigns the field %s. Add @JsonIgnore to the getter if it is derived, and otherwise give the field its name"
            .formatted(property.getGetter().getName(), unmappedField.getName());
    return new Refusal(description.getBeanClass(), reason);
  }

  /** Returns whether the getter of {@code property} may show a field that nothing assigns. */
  public static boolean isRefused(BeanDescription description, BeanPropertyDefinition property) {
    return findNamedField(description, property) != null
        || findRefusal(description, property) != null;
  }

  private record Refusal(Class<?> type, String reason) implements PropertyMutator {
    @Override
    public void assignValue(
        DeserializationContext context,
        SettableBeanProperty property,
        Object bean,
        TokenBuffer json) {
      handleAbsence();
    }

    @Override
    public void handleAbsence() {
      throw new UnsupportedClassException(type, reason);
    }
  }

  /** Returns whether {@code field} belongs to a property in another way, or is declared ignored. */
  private static boolean isMapped(BeanDescription description, Field field) {
    JsonIgnoreProperties ignorals =
        description.getClassAnnotations().get(JsonIgnoreProperties.class);
    return description.findProperties().stream()
            .anyMatch(
                property ->
                    isFieldOfGetter(field, property)
                        || (property.getMutator() != null
                            && InstanceFields.hasName(field, property.getName())))
        || Stream.concat(
                description.getIgnoredPropertyNames().stream(),
                Stream.of(ignorals == null ? new String[0] : ignorals.value()))
            .anyMatch(name -> InstanceFields.hasName(field, name))
        || RequiredFields.isWrittenByAnyGetter(description, field.getName());
  }

  /** Throws if an annotation of the class or of a property omits entries of a map. */
  static void refuseFilteredMaps(MapperConfig<?> config, BeanDescription description) {
    if (CodecRules.of(config).earlierShapes() != null) {
      return;
    }
    if (description.getType().isMapLikeType()) {
      refuseFilter(config, description, description.getClassInfo());
      return;
    }
    for (BeanPropertyDefinition property : description.findProperties()) {
      AnnotatedMember member = property.getPrimaryMember();
      if (member != null
          && Stream.iterate(property.getPrimaryType(), Objects::nonNull, JavaType::getContentType)
              .limit(MAX_NESTING_DEPTH)
              .anyMatch(JavaType::isMapLikeType)) {
        refuseFilter(config, description, member);
      }
    }
  }

  private static void refuseFilter(
      MapperConfig<?> config, BeanDescription description, Annotated map) {
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    boolean ignoresKeys =
        !annotations.findPropertyIgnoralByName(config, map).getIgnored().isEmpty();
    if (ignoresKeys || annotations.findPropertyInclusionByName(config, map).getIncluded() != null) {
      throw new UnsupportedClassException(
          description.getBeanClass(),
          "@%s omits entries of the map %s. Remove the annotation, and remove those entries in code"
              .formatted(
                  ignoresKeys ? "JsonIgnoreProperties" : "JsonIncludeProperties",
                  map instanceof AnnotatedParameter parameter
                      ? "in parameter " + (parameter.getIndex() + 1)
                      : map.getName()));
    }
  }

  static final class SerializerModifier extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config, BeanDescription description, List<BeanPropertyWriter> writers) {
      refuseFilteredMaps(config, description);
      return writers;
    }

    @Override
    public JsonSerializer<?> modifyMapSerializer(
        SerializationConfig config,
        MapType type,
        BeanDescription description,
        JsonSerializer<?> standard) {
      refuseFilteredMaps(config, description);
      return standard;
    }
  }

  static final class DeserializerModifier extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config,
        BeanDescription description,
        BeanDeserializerBuilder builder) {
      refuseFilteredMaps(config, description);
      return builder;
    }

    @Override
    public JsonDeserializer<?> modifyMapDeserializer(
        DeserializationConfig config,
        MapType type,
        BeanDescription description,
        JsonDeserializer<?> standard) {
      refuseFilteredMaps(config, description);
      return standard;
    }
  }
}
