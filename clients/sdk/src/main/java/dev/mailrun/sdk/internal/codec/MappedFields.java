package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.node.TextNode;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Tells, from a mapper's description of a class, which fields a round trip must preserve. */
final class MappedFields {
  /**
   * The result for one class.
   *
   * @param hasOwnSerializer whether code other than Jackson's decides what the state of the class
   *     is
   * @param mappings the property that writes each field
   * @param oneWayFields the fields whose properties are declared read-only or write-only
   */
  record Layout(
      List<Field> fields,
      boolean hasOwnSerializer,
      Map<Field, PropertyMapping> mappings,
      Set<Field> oneWayFields) {
    Layout(List<Field> fields, boolean hasOwnSerializer) {
      this(fields, hasOwnSerializer, Map.of(), Set.of());
    }
  }

  private final ObjectMapper mapper;
  // The number of classes in the program bounds the cache.
  private final Map<Class<?>, Layout> layouts = new ConcurrentHashMap<>();

  MappedFields(ObjectMapper mapper) {
    this.mapper = mapper;
  }

  Layout getLayout(Class<?> type) {
    return layouts.computeIfAbsent(type, this::computeLayout);
  }

  private Layout computeLayout(Class<?> type) {
    List<Field> fields =
        InstanceFields.listDeclared(type).stream()
            .filter(field -> !field.isAnnotationPresent(JsonIgnore.class))
            .toList();
    if (fields.isEmpty()
        && InstanceFields.listWithTransient(type)
            .allMatch(field -> field.isAnnotationPresent(JsonIgnore.class))) {
      return new Layout(fields, false);
    }
    try {
      Object serializer = mapper.getSerializerProviderInstance().findValueSerializer(type);
      if (!StrictJson.isGeneric(serializer)) {
        return new Layout(fields, true);
      }
      Set<String> ignoredNames = findIgnoredNames(mapper.constructType(type));
      return new Layout(
          Stream.concat(fields.stream(), listStoredTransientFields(type))
              .filter(
                  field ->
                      ignoredNames.stream().noneMatch(name -> InstanceFields.hasName(field, name)))
              .toList(),
          false,
          findMappings(type),
          findOneWayFields(type));
    } catch (JsonMappingException | IllegalArgumentException e) {
      // Jackson cannot map the class, so the serializer of an enclosing object has written it.
      return new Layout(fields, true);
    }
  }

  /** Returns whether both objects write the same JSON for {@code property}. */
  boolean hasSameJson(PropertyMapping property, Object first, Object second) {
    return mapper
        .valueToTree(first)
        .path(property.name())
        .equals(mapper.valueToTree(second).path(property.name()));
  }

  /** Returns whether both are times that differ only below the precision of the mapper's format. */
  boolean isSameTime(Object expected, Object actual, @Nullable TimeZone timeZone) {
    try {
      return FormatPrecision.isInSameUnit(expected, actual, mapper::valueToTree)
          || (timeZone != null
              && FormatPrecision.isInSameUnit(expected, actual, time -> writeTime(time, timeZone)));
    } catch (IllegalArgumentException e) {
      // Only the serializer of a property or of an enclosing object can write the class.
      return false;
    }
  }

  private JsonNode writeTime(Object time, TimeZone timeZone) {
    try {
      return TextNode.valueOf(mapper.writer().with(timeZone).writeValueAsString(time));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private Map<Field, PropertyMapping> findMappings(Class<?> type) {
    SerializationConfig config = mapper.getSerializationConfig();
    BeanDescription written = config.introspect(mapper.constructType(type));
    Map<Field, PropertyMapping> mappings = new HashMap<>();
    for (BeanPropertyDefinition property : written.findProperties()) {
      if (property.couldSerialize()) {
        // A field "URL" and its getter are two properties, of which the field has the annotations.
        listFields(type, property)
            .filter(field -> property.hasField() || !mappings.containsKey(field))
            .forEach(field -> mappings.put(field, PropertyMapping.of(config, written, property)));
      }
    }
    return Map.copyOf(mappings);
  }

  private Set<Field> findOneWayFields(Class<?> type) {
    JavaType javaType = mapper.constructType(type);
    return Stream.of(
            mapper.getSerializationConfig().introspect(javaType),
            mapper.getDeserializationConfig().introspect(javaType))
        .flatMap(description -> description.findProperties().stream())
        .filter(MappedFields::isOneWay)
        .flatMap(property -> listFields(type, property))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean isOneWay(BeanPropertyDefinition property) {
    AnnotatedMember member = property.getPrimaryMember();
    JsonProperty settings = member == null ? null : member.getAnnotation(JsonProperty.class);
    return settings != null
        && (settings.access() == JsonProperty.Access.READ_ONLY
            || settings.access() == JsonProperty.Access.WRITE_ONLY);
  }

  private static Stream<Field> listFields(Class<?> type, BeanPropertyDefinition property) {
    return InstanceFields.listWithTransient(type)
        .filter(field -> InstanceFields.hasName(field, property.getInternalName()));
  }

  private Stream<Field> listStoredTransientFields(Class<?> type) {
    return mapper
        .getSerializationConfig()
        .introspect(mapper.constructType(type))
        .findProperties()
        .stream()
        .flatMap(
            property -> Stream.ofNullable(TransientProperties.findStoredField(type, property)));
  }

  /** Jackson takes an ignored {@code isError()} for an accessor of {@code String error}. */
  private static boolean isIgnoredOnlyByPredicate(AnnotatedClass type, String name) {
    for (AnnotatedField field : type.fields()) {
      if (InstanceFields.hasName(field.getAnnotated(), name)
          && (field.hasAnnotation(JsonIgnore.class)
              || Set.of(boolean.class, Boolean.class, AtomicBoolean.class)
                  .contains(field.getRawType()))) {
        return false;
      }
    }
    List<String> ignoredMethodNames =
        StreamSupport.stream(type.memberMethods().spliterator(), false)
            .filter(method -> method.hasAnnotation(JsonIgnore.class))
            .map(AnnotatedMethod::getName)
            .toList();
    return Stream.of("is", "get", "set", "")
        .filter(prefix -> ignoredMethodNames.stream().anyMatch((prefix + name)::equalsIgnoreCase))
        .toList()
        .equals(List.of("is"));
  }

  /** Returns the internal names of the properties that annotations exclude from the JSON. */
  private Set<String> findIgnoredNames(JavaType type) {
    SerializationConfig config = mapper.getSerializationConfig();
    BeanDescription written = config.introspect(type);
    JsonIgnoreProperties.Value ignorals =
        config.getDefaultPropertyIgnorals(type.getRawClass(), written.getClassInfo());
    Set<String> listedNames = ignorals == null ? Set.of() : ignorals.findIgnoredForSerialization();
    // Only a description for reading collects ignored names, and only once it has its properties.
    BeanDescription read = mapper.getDeserializationConfig().introspect(type);
    var unused = read.findProperties();
    Set<String> names = new HashSet<>(read.getIgnoredPropertyNames());
    names.removeIf(name -> isIgnoredOnlyByPredicate(read.getClassInfo(), name));
    names.addAll(listedNames);
    for (BeanPropertyDefinition property : written.findProperties()) {
      if (listedNames.contains(property.getName())) {
        names.add(property.getInternalName());
      } else if (property.couldSerialize()) {
        // A read-only property is written, and reading must not lose it.
        names.remove(property.getName());
        names.remove(property.getInternalName());
      }
    }
    return names;
  }
}
