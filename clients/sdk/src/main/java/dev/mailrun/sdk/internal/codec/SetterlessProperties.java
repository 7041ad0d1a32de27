package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.deser.std.TokenBufferDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a property that has only a getter, after the other properties are set. It fills the
 * getter's collection or map, or sets the transient field of an annotated getter. Jackson's
 * USE_GETTERS_AS_SETTERS would append to initial elements, and would fail on a derived collection
 * or lose the elements of a copied one.
 */
final class SetterlessProperties {
  /** Gives {@code property} of {@code bean} the value in {@code json}. */
  interface Mutator {
    void assignValue(
        DeserializationContext context,
        SettableBeanProperty property,
        Object bean,
        TokenBuffer json)
        throws IOException;
  }

  /** The key of a context attribute, which marks {@code collection} during one decoding. */
  private record FilledCollection(Object collection) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof FilledCollection key && collection == key.collection;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(collection);
    }
  }

  private SetterlessProperties() {}

  /** Returns null if {@code definition} is a derived value. */
  static @Nullable Mutator findMutator(
      DeserializationConfig config,
      BeanDescription description,
      BeanPropertyDefinition definition,
      boolean checksScalars) {
    if (CodecVersion.isFirstStrict(config) || !definition.hasGetter()) {
      return null;
    }
    Field field = TransientProperties.findStoredField(description.getBeanClass(), definition);
    if (field != null) {
      JavaType owner = description.getType().findSuperType(field.getDeclaringClass());
      JavaType fieldType =
          config.getTypeFactory().resolveMemberType(field.getGenericType(), owner.getBindings());
      return (context, property, bean, json) -> {
        if (!hasValue(property, bean, json)) {
          setField(field, bean, readValue(context, property, fieldType, json));
        }
      };
    }
    Class<?> type = definition.getGetter().getRawType();
    List<Field> unmappedFields = listUnmappedFields(description);
    if (!unmappedFields.isEmpty()) {
      // Jackson passes the message of an exception to its constructor only if it is no property.
      return isContainer(type) || (checksScalars && !description.getType().isThrowable())
          ? acceptOwnJson(findUnmappedMutator(description, definition.getGetter(), unmappedFields))
          : null;
    }
    return isContainer(type)
            && TransientProperties.hasAnnotatedGetter(definition)
            && InstanceFields.listWithTransient(description.getBeanClass())
                .anyMatch(
                    other ->
                        InstanceFields.isExcluded(other) && type.isAssignableFrom(other.getType()))
        ? SetterlessProperties::fillExcludedCollection
        : null;
  }

  /** Returns a mutator that does not refuse the JSON which the property already writes. */
  private static @Nullable Mutator acceptOwnJson(@Nullable Mutator mutator) {
    if (mutator == null) {
      return null;
    }
    return (context, property, bean, json) -> {
      try {
        mutator.assignValue(context, property, bean, json);
      } catch (JsonMappingException e) {
        if (!writesJson(context, property, bean, json)) {
          throw e;
        }
      }
    };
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
      return normalizeJson(writeTree(context, written).path(property.getName()), isOrdered)
          .equals(normalizeJson(writeTree(context, json), isOrdered));
    } catch (Exception e) {
      // The caller reports the error of the decoding.
      return false;
    }
  }

  /** Compares the JSON with the result of {@code getter} only if that shows an unmapped field. */
  private static @Nullable Mutator findUnmappedMutator(
      BeanDescription description, AnnotatedMethod getter, List<Field> unmappedFields) {
    GetterCode code = GetterCode.analyzeGetter(description.getBeanClass(), getter.getAnnotated());
    // A final scalar has no state beyond what the creator computes.
    List<Field> readFields =
        unmappedFields.stream()
            .filter(field -> !code.isNondeterministic() && code.mayReadField(field))
            .filter(field -> !isFinalScalar(field))
            .toList();
    List<AnnotatedMember> accessors = listSettableAccessors(description, property -> true);
    List<AnnotatedMember> unmappedAccessors =
        listSettableAccessors(description, property -> !hasNamedField(description, property));
    boolean isConverted =
        Stream.of(JsonFormat.class, JsonSerialize.class, JsonRawValue.class)
            .anyMatch(getter::hasAnnotation);
    Field returnedField =
        unmappedFields.stream()
            .filter(field -> !isConverted && code.returnsField(field))
            .filter(field -> !isReturned(description, field, unmappedAccessors))
            .findFirst()
            .orElse(null);
    if (!isContainer(getter.getRawType())) {
      if (returnedField != null) {
        return createStateCheck(returnedField);
      }
      return code.callsAbstractMethod()
          ? null
          : createScalarCheck(getter.getRawType(), readFields, unmappedAccessors);
    }
    // An implementation that gets the bean may read any of its fields.
    List<Field> stateFields = code.mayPassBean() ? unmappedFields : readFields;
    Mutator viewCheck =
        (context, property, bean, json) -> {
          if (!readFields.isEmpty()
              && !(code.callsAbstractMethod()
                  && (stateFields.stream()
                          .allMatch(
                              field -> isFinalScalar(field) || hasOnlyFinalScalars(field, bean))
                      || mayBeFiltered(context, bean, readFields, json)))
              && hasUnassignedField(bean, unmappedFields, unmappedAccessors)) {
            checkView(context, property, bean, json, returnedField);
          }
        };
    return (context, property, bean, json) ->
        fillUnmappedCollection(context, property, bean, json, accessors, viewCheck);
  }

  private static boolean isReturned(
      BeanDescription description, Field field, List<AnnotatedMember> accessors) {
    return accessors.stream()
        .anyMatch(
            accessor ->
                accessor.getMember() instanceof Method getter
                    && GetterCode.analyzeGetter(description.getBeanClass(), getter)
                        .returnsField(field));
  }

  private static boolean isFinalScalar(Field field) {
    Class<?> type = field.getType();
    return Modifier.isFinal(field.getModifiers())
        && isScalar(type)
        && !Appendable.class.isAssignableFrom(type)
        && !Buffer.class.isAssignableFrom(type);
  }

  /** Returns whether {@code field} is final, and its object has only final scalar fields. */
  private static boolean hasOnlyFinalScalars(Field field, Object bean) {
    Object value = InstanceFields.getValue(field, bean);
    if (value == null
        || value.getClass().isArray()
        || isContainer(value.getClass())
        || !Modifier.isFinal(field.getModifiers())) {
      return false;
    }
    // InstanceFields omits captured variables and the fields of the JDK's classes.
    return value instanceof Enum
        || Stream.<Class<?>>iterate(value.getClass(), Objects::nonNull, Class::getSuperclass)
            .flatMap(type -> Stream.of(type.getDeclaredFields()))
            .allMatch(member -> Modifier.isStatic(member.getModifiers()) || isFinalScalar(member));
  }

  /** Returns whether {@code fields} hold at least as many elements as {@code json}. */
  private static boolean mayBeFiltered(
      DeserializationContext context, Object bean, List<Field> fields, TokenBuffer json)
      throws IOException {
    return writeTree(context, json).size()
        <= fields.stream()
            .mapToInt(field -> countElements(InstanceFields.getValue(field, bean)))
            .sum();
  }

  private static Mutator createStateCheck(Field returnedField) {
    // A sender writes null for a final field whose value it leaves to the creator.
    boolean ignoresNull = Modifier.isFinal(returnedField.getModifiers());
    return (context, property, bean, json) -> {
      if (ignoresNull && json.firstToken() == JsonToken.VALUE_NULL) {
        return;
      }
      for (Object state : readAccessors(bean, List.of(property.getMember()))) {
        if (hasOtherState(context, property, state, json, false)) {
          throw createNoSetterError(context, property);
        }
      }
    };
  }

  /** Returns whether {@code json} is neither what {@code state} writes nor a copy of it. */
  private static boolean hasOtherState(
      DeserializationContext context,
      SettableBeanProperty property,
      @Nullable Object state,
      TokenBuffer json,
      boolean isOrdered)
      throws IOException {
    JavaType type = property.getMember().getType();
    Object decoded;
    try {
      decoded = readValue(context, property, type, json);
    } catch (JsonMappingException e) {
      // The result of a getter may be of a type that Jackson can only write.
      return isScalar(type.getRawClass())
          && json.firstToken() != JsonToken.VALUE_NULL
          && !hasSameJson(context, state, json, isOrdered);
    }
    return ValueComparison.findDifference(
                JacksonCodec.DEFAULT,
                isOrdered ? state : toUnordered(state),
                isOrdered ? decoded : toUnordered(decoded))
            != null
        && !hasSameJson(context, state, json, isOrdered)
        && !hasSameJson(context, state, decoded, isOrdered);
  }

  private static @Nullable Object toUnordered(@Nullable Object value) {
    return value != null && isContainer(value.getClass()) ? toElementSet(value) : value;
  }

  private static boolean hasSameJson(
      DeserializationContext context,
      @Nullable Object first,
      @Nullable Object second,
      boolean isOrdered)
      throws IOException {
    return normalizeJson(writeTree(context, first), isOrdered)
        .equals(normalizeJson(writeTree(context, second), isOrdered));
  }

  private static JsonNode writeTree(DeserializationContext context, @Nullable Object value)
      throws IOException {
    // Without a mapper, a buffer keeps the object for the default codec.
    ObjectMapper mapper =
        context.getParser().getCodec() instanceof ObjectMapper codec ? codec : null;
    try (var json = new TokenBuffer(mapper, false)) {
      json.writeObject(value);
      return (JsonNode)
          Objects.requireNonNull(JacksonCodec.DEFAULT.decode(encodeJson(json), JsonNode.class));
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
      return node;
    }
    Stream<Object> elements = node.valueStream().map(element -> normalizeJson(element, false));
    return isOrdered
        ? elements.toList()
        : elements.collect(Collectors.groupingBy(element -> element, Collectors.counting()));
  }

  private static JsonMappingException createNoSetterError(
      DeserializationContext context, SettableBeanProperty property) {
    return new DeferredChecks.NoSetterException(
        context.getParser(),
        property.getMember().getType(),
        "the property has no setter, and no field has its name");
  }

  /**
   * Refuses a value for a getter that returns null, 0 or false like a field of its {@code type}
   * that it reads and nothing assigns. Any other result is derived.
   */
  private static @Nullable Mutator createScalarCheck(
      Class<?> type, List<Field> unmappedFields, List<AnnotatedMember> accessors) {
    List<Field> fields = unmappedFields.stream().filter(field -> field.getType() == type).toList();
    if (fields.isEmpty() || !isScalar(type)) {
      return null;
    }
    Object initialValue = type.isPrimitive() ? ClassUtil.defaultValue(type) : null;
    return (context, property, bean, json) -> {
      List<Field> unsetFields =
          fields.stream()
              .filter(field -> Objects.equals(InstanceFields.getValue(field, bean), initialValue))
              .toList();
      if (readAccessors(bean, List.of(property.getMember())).contains(initialValue)
          && hasUnassignedField(bean, unsetFields, accessors)
          && !Objects.equals(
              readValue(context, property, property.getMember().getType(), json), initialValue)) {
        throw createNoSetterError(context, property);
      }
    };
  }

  private static boolean isScalar(Class<?> type) {
    return type.isPrimitive()
        || type.isEnum()
        || (ClassUtil.isJDKClass(type)
            && Comparable.class.isAssignableFrom(type)
            && !type.isInterface());
  }

  /** Returns a property whose JSON {@link FieldTrackingDeserializer} buffers. */
  static SettableBeanProperty createProperty(
      DeserializationConfig config,
      BeanDescription description,
      BeanPropertyDefinition definition) {
    definition.getGetter().fixAccess(true);
    return new SetterlessProperty(
            definition,
            config.constructType(TokenBuffer.class),
            null,
            description.getClassAnnotations(),
            definition.getGetter())
        .withValueDeserializer(new TokenBufferDeserializer());
  }

  /** Returns whether the getter already yields {@code json}, as that of a derived value does. */
  private static boolean hasValue(SettableBeanProperty property, Object bean, TokenBuffer json) {
    try {
      AnnotatedMember getter = property.getMember();
      return JacksonCodec.DEFAULT
          .encode(getter.getValue(bean), getter.getType())
          .equals(encodeJson(json));
    } catch (IOException | IllegalArgumentException e) {
      // A getter may throw while its field is null.
      return false;
    }
  }

  private static EncodedValue encodeJson(TokenBuffer json) throws IOException {
    return JacksonCodec.DEFAULT.encode(json, TokenBuffer.class);
  }

  private static @Nullable Object readValue(
      DeserializationContext context,
      SettableBeanProperty property,
      JavaType type,
      TokenBuffer json)
      throws IOException {
    JsonDeserializer<Object> deserializer = context.findContextualValueDeserializer(type, property);
    TypeDeserializer typeDeserializer =
        context.getFactory().findTypeDeserializer(context.getConfig(), type);
    try (JsonParser parser = json.asParserOnFirstToken()) {
      if (parser.hasToken(JsonToken.VALUE_NULL)) {
        return deserializer.getNullValue(context);
      }
      return typeDeserializer == null
          ? deserializer.deserialize(parser, context)
          : deserializer.deserializeWithType(parser, context, typeDeserializer);
    }
  }

  private static void setField(Field field, Object bean, @Nullable Object value) {
    try {
      field.set(bean, value);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Fills the getter's collection if only transient or ignored fields refer to it. */
  @SuppressWarnings("ReferenceEquality")
  private static void fillExcludedCollection(
      DeserializationContext context, SettableBeanProperty property, Object bean, TokenBuffer json)
      throws IOException {
    Object target = property.getMember().getValue(bean);
    List<Field> fields =
        InstanceFields.listWithTransient(bean.getClass())
            .filter(field -> target != null && InstanceFields.getValue(field, bean) == target)
            .toList();
    if (!fields.isEmpty()
        && fields.stream().allMatch(InstanceFields::isExcluded)
        && !hasValue(property, bean, json)) {
      fillCollection(context, property, target, json);
    }
  }

  /**
   * Fills the getter's collection if it is in a field that no other property sets, or in an object
   * in such a field. Any other collection goes to {@code viewCheck}.
   */
  @SuppressWarnings("ReferenceEquality")
  private static void fillUnmappedCollection(
      DeserializationContext context,
      SettableBeanProperty property,
      Object bean,
      TokenBuffer json,
      List<AnnotatedMember> settableAccessors,
      Mutator viewCheck)
      throws IOException {
    Object target = property.getMember().getValue(bean);
    Set<Object> assignedValues = Collections.newSetFromMap(new IdentityHashMap<>());
    assignedValues.addAll(readAccessors(bean, settableAccessors));
    if (json.firstToken() == JsonToken.VALUE_NULL
        || (target != null && assignedValues.contains(target))) {
      return;
    }
    if (target != null
        && listFieldValues(bean)
            .filter(value -> !assignedValues.contains(value))
            .flatMap(value -> Stream.concat(Stream.of(value), listFieldValues(value)))
            .anyMatch(value -> value == target)) {
      fillCollection(context, property, target, json);
      return;
    }
    viewCheck.assignValue(context, property, bean, json);
  }

  /** A view or a copy must already have the size and the scalars of {@code json}. */
  private static void checkView(
      DeserializationContext context,
      SettableBeanProperty property,
      Object bean,
      TokenBuffer json,
      @Nullable Field returnedField)
      throws IOException {
    Object view = property.getMember().getValue(bean);
    try (JsonParser parser = json.asParserOnFirstToken()) {
      if (context.readValue(parser, JsonNode.class).size() != countElements(view)
          || (returnedField != null
              ? hasOtherState(
                  context,
                  property,
                  view,
                  json,
                  view instanceof List && List.class.isAssignableFrom(returnedField.getType()))
              : hasOtherScalars(context, property, view, json))) {
        throw createError(context, property);
      }
    }
  }

  /** Ignores the order, which for a view of a hash collection differs between processes. */
  private static boolean hasOtherScalars(
      DeserializationContext context,
      SettableBeanProperty property,
      @Nullable Object view,
      TokenBuffer json)
      throws IOException {
    JavaType type = property.getMember().getType();
    if (countElements(view) == 0
        || !ClassUtil.isJDKClass(type.getRawClass())
        || !Stream.of(type.getKeyType(), type.getContentType())
            .allMatch(part -> part == null || isScalar(part.getRawClass()))) {
      return false;
    }
    return !toElementSet(view).equals(toElementSet(readValue(context, property, type, json)));
  }

  private static Set<?> toElementSet(@Nullable Object container) {
    return switch (container) {
      case Map<?, ?> map -> new HashSet<>(map.entrySet());
      case Collection<?> collection -> new HashSet<>(collection);
      case null, default -> Set.of();
    };
  }

  private static void fillCollection(
      DeserializationContext context,
      SettableBeanProperty property,
      Object target,
      TokenBuffer json)
      throws IOException {
    // If two getters return one collection, the second must not replace the elements of the first.
    var key = new FilledCollection(target);
    if (context.getAttribute(key) instanceof TokenBuffer firstJson) {
      if (!encodeJson(firstJson).equals(encodeJson(json))) {
        throw createError(context, property);
      }
      return;
    }
    Object elements = readValue(context, property, property.getMember().getType(), json);
    try {
      if (elements != null && !elements.equals(target)) {
        if (DeferredChecks.isDeferred(context, json)) {
          // An enclosing object has assigned target, and may share it.
          throw createError(context, property);
        }
        replaceElements(target, elements);
        context.setAttribute(key, json);
      }
    } catch (UnsupportedOperationException e) {
      throw createError(context, property);
    }
  }

  private static Stream<Object> listFieldValues(Object owner) {
    return InstanceFields.listWithTransient(owner.getClass())
        .flatMap(field -> Stream.ofNullable(InstanceFields.getValue(field, owner)));
  }

  private static List<AnnotatedMember> listSettableAccessors(
      BeanDescription description, Predicate<BeanPropertyDefinition> filter) {
    List<AnnotatedMember> accessors = new ArrayList<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      AnnotatedMember accessor = property.hasField() ? property.getField() : property.getGetter();
      if (accessor != null && property.getMutator() != null && filter.test(property)) {
        accessor.fixAccess(false);
        accessors.add(accessor);
      }
    }
    return accessors;
  }

  /** Returns the stored fields that do not have the name of a settable property. */
  private static List<Field> listUnmappedFields(BeanDescription description) {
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

  private static boolean hasNamedField(
      BeanDescription description, BeanPropertyDefinition property) {
    return InstanceFields.listWithTransient(description.getBeanClass())
        .anyMatch(field -> InstanceFields.hasName(field, property.getInternalName()));
  }

  /**
   * Returns whether one of {@code fields} is left after each accessor claims one with its value.
   */
  private static boolean hasUnassignedField(
      Object bean, List<Field> fields, List<AnnotatedMember> accessors) {
    List<AnnotatedMember> remaining = new ArrayList<>(accessors);
    // An accessor that may delegate to the container of another property claims nothing else.
    InstanceFields.listWithTransient(bean.getClass())
        .filter(field -> !fields.contains(field) && isContainer(field.getType()))
        .forEach(field -> removeAccessor(remaining, field, bean));
    return !fields.stream().allMatch(field -> removeAccessor(remaining, field, bean));
  }

  /** Removes one accessor with the type and value of {@code field}, and returns whether it did. */
  private static boolean removeAccessor(List<AnnotatedMember> accessors, Field field, Object bean) {
    for (AnnotatedMember accessor : accessors) {
      Class<?> type = accessor.getRawType();
      if ((type.isPrimitive()
              || field.getType().isPrimitive()
              || type.isAssignableFrom(field.getType())
              || field.getType().isAssignableFrom(type))
          && readAccessors(bean, List.of(accessor))
              .contains(InstanceFields.getValue(field, bean))) {
        return accessors.remove(accessor);
      }
    }
    return false;
  }

  static boolean isContainer(Class<?> type) {
    return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
  }

  private static List<@Nullable Object> readAccessors(
      Object bean, List<AnnotatedMember> accessors) {
    List<@Nullable Object> values = new ArrayList<>();
    for (AnnotatedMember accessor : accessors) {
      try {
        values.add(accessor.getValue(bean));
      } catch (IllegalArgumentException e) {
        // A getter may throw while its field is null.
      }
    }
    return values;
  }

  @SuppressWarnings("unchecked") // Both have the getter's type.
  private static void replaceElements(Object target, Object elements) {
    if (target instanceof Map<?, ?> map) {
      map.clear();
      ((Map<Object, Object>) map).putAll((Map<?, ?>) elements);
    } else {
      ((Collection<?>) target).clear();
      ((Collection<Object>) target).addAll((Collection<?>) elements);
    }
  }

  private static int countElements(@Nullable Object container) {
    return switch (container) {
      case Map<?, ?> map -> map.size();
      case Collection<?> collection -> collection.size();
      case null, default -> 0;
    };
  }

  private static JsonMappingException createError(
      DeserializationContext context, SettableBeanProperty property) {
    return new DeferredChecks.NoSetterException(
        context.getParser(),
        property.getMember().getType(),
        "the property has no setter, and its getter returns no modifiable collection of its own");
  }
}
