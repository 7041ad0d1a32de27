package dev.mailrun.sdk.internal.migration;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.InstanceFields;
import dev.mailrun.sdk.internal.codec.PropertyMutator;
import dev.mailrun.sdk.internal.codec.SetterlessProperties;
import dev.mailrun.sdk.internal.codec.UnsupportedClassException;
import dev.mailrun.sdk.internal.codec.ValueShapes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps a property with only a getter, in a class with fields that no property assigns, as 0.3.0
 * did. It fills the getter's collection if such a field holds it, and ignores any other JSON.
 */
enum UnmappedGetters implements CodecRules.EarlierShapes {
  /** For a value that an execution has already accepted. */
  UNCHECKED,

  /**
   * Refuses JSON other than null and what the getter then writes, because it may be a lost value.
   */
  CHECKED;

  @Override
  public @Nullable PropertyMutator findMutator(
      BeanDescription description, BeanPropertyDefinition definition) {
    boolean isContainer = SetterlessProperties.isContainer(definition.getGetter().getRawType());
    // Jackson passes the message of an exception to its constructor only if it is no property.
    boolean isChecked =
        this == CHECKED
            && !description.getType().isThrowable()
            && ValueShapes.isRefused(description, definition);
    if (!isContainer && !isChecked) {
      return null;
    }
    List<AnnotatedMember> accessors = listSettableAccessors(description);
    return (context, property, bean, json) -> {
      boolean isFilled = isContainer && fillCollection(context, property, bean, json, accessors);
      if (isChecked
          && !isFilled
          && json.firstToken() != JsonToken.VALUE_NULL
          && !writesJson(context, property, bean, json)) {
        throw new UnsupportedClassException(
            bean.getClass(),
            "its getter %s() has no setter, and returns another value than the JSON has. Add @JsonIgnore to the getter if it is derived, and otherwise give its field the same name"
                .formatted(definition.getGetter().getName()));
      }
    };
  }

  /**
   * Fills the getter's collection if it is in a field that no other property sets, or in an object
   * in such a field, and returns whether it did.
   */
  @SuppressWarnings("ReferenceEquality")
  private static boolean fillCollection(
      DeserializationContext context,
      SettableBeanProperty property,
      Object bean,
      TokenBuffer json,
      List<AnnotatedMember> settableAccessors)
      throws IOException {
    Object target = property.getMember().getValue(bean);
    Set<Object> assignedValues = Collections.newSetFromMap(new IdentityHashMap<>());
    for (AnnotatedMember accessor : settableAccessors) {
      try {
        assignedValues.add(accessor.getValue(bean));
      } catch (IllegalArgumentException e) {
        // A getter may throw while its field is null.
      }
    }
    if (json.firstToken() == JsonToken.VALUE_NULL
        || target == null
        || assignedValues.contains(target)
        || listFieldValues(bean)
            .filter(value -> !assignedValues.contains(value))
            .flatMap(value -> Stream.concat(Stream.of(value), listFieldValues(value)))
            .noneMatch(value -> value == target)) {
      return false;
    }
    try {
      return SetterlessProperties.fillCollection(context, property, target, json);
    } catch (JsonMappingException e) {
      // The result of a getter may be of a type that Jackson can only write.
      if (writesJson(context, property, bean, json)) {
        return true;
      }
      throw e;
    }
  }

  private static Stream<Object> listFieldValues(Object owner) {
    return InstanceFields.listWithTransient(owner.getClass())
        .flatMap(field -> Stream.ofNullable(InstanceFields.getValue(field, owner)));
  }

  private static List<AnnotatedMember> listSettableAccessors(BeanDescription description) {
    List<AnnotatedMember> accessors = new ArrayList<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      AnnotatedMember accessor = property.hasField() ? property.getField() : property.getGetter();
      if (accessor != null && property.getMutator() != null) {
        accessor.fixAccess(false);
        accessors.add(accessor);
      }
    }
    return accessors;
  }

  /**
   * Uses the writer of {@code property}, which applies its annotations and calls no other getter.
   */
  private static boolean writesJson(
      DeserializationContext context,
      SettableBeanProperty property,
      Object bean,
      TokenBuffer json) {
    if (!(context.getParser().getCodec() instanceof ObjectMapper mapper)) {
      return false;
    }
    SerializerProvider provider = mapper.getSerializerProviderInstance();
    try (var written = new TokenBuffer(mapper, false)) {
      written.writeStartObject();
      for (var writers = provider.findValueSerializer(bean.getClass()).properties();
          writers.hasNext(); ) {
        PropertyWriter writer = writers.next();
        if (writer.getName().equals(property.getName())) {
          writer.serializeAsField(bean, written, provider);
        }
      }
      written.writeEndObject();
      boolean isOrdered = !(property.getMember().getValue(bean) instanceof Set);
      return normalizeJson(
              mapper.readTree(mapper.writeValueAsBytes(written)).path(property.getName()),
              isOrdered)
          .equals(normalizeJson(mapper.readTree(mapper.writeValueAsBytes(json)), isOrdered));
    } catch (Exception e) {
      // The caller reports the error of the decoding.
      return false;
    }
  }

  /** Drops the order of keys and nested elements, which may be a hash order of one process. */
  private static Object normalizeJson(JsonNode node, boolean isOrdered) {
    if (node.isObject()) {
      return node.propertyStream()
          .collect(
              Collectors.toMap(Map.Entry::getKey, entry -> normalizeJson(entry.getValue(), false)));
    }
    if (!node.isArray()) {
      return node.isNumber()
          ? node.decimalValue().stripTrailingZeros()
          : node.isMissingNode() ? NullNode.getInstance() : node;
    }
    Stream<Object> elements = node.valueStream().map(element -> normalizeJson(element, false));
    return isOrdered
        ? elements.toList()
        : elements.collect(Collectors.groupingBy(element -> element, Collectors.counting()));
  }
}
