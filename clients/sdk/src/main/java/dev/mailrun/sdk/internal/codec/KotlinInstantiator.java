package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Calls a Kotlin constructor, with its default arguments for the fields that the JSON lacks. */
final class KotlinInstantiator extends ValueInstantiator.Delegating {
  private static final long serialVersionUID = 1;

  private final transient KotlinClass.Creator creator;
  private final transient Set<Integer> requiredIndexes;
  private final transient Set<Integer> omittableIndexes;

  /** The class of each parameter that is an unboxed value class. */
  private final transient Map<Integer, KotlinValueClass> valueClassesByIndex = new HashMap<>();

  /** The field of each parameter that has its name and type, but need not be that property. */
  private final transient Map<Integer, Field> fieldsByIndex;

  /** Takes the parameters, a bit for each default argument, and a marker. */
  private final transient @Nullable Constructor<?> defaultsConstructor;

  /**
   * Creates an instantiator for {@code creator}.
   *
   * @param omittableIndexes the parameters whose null or 0 a {@code @JsonInclude} omits. A default
   *     argument would replace the value that the writer had
   */
  KotlinInstantiator(
      ValueInstantiator standard,
      KotlinClass.Creator creator,
      Set<Integer> requiredIndexes,
      Set<Integer> omittableIndexes) {
    super(standard);
    this.creator = creator;
    this.requiredIndexes = requiredIndexes;
    this.omittableIndexes = omittableIndexes;
    this.fieldsByIndex = findParameterFields(creator);
    Class<?>[] types = creator.constructor().getParameterTypes();
    for (int index = 0; index < types.length; index++) {
      KotlinClass.DeclaredType type = creator.parameters().get(index).type();
      if (KotlinValueClass.isUnboxed(type, types[index])) {
        valueClassesByIndex.put(
            index, new KotlinValueClass(Objects.requireNonNull(type.jvmClass())));
      }
    }
    List<Class<?>> leadingTypes = new ArrayList<>(List.of(types));
    leadingTypes.addAll(Collections.nCopies(Math.ceilDiv(types.length, Integer.SIZE), int.class));
    defaultsConstructor =
        Arrays.stream(creator.constructor().getDeclaringClass().getDeclaredConstructors())
            .filter(
                other ->
                    other.isSynthetic() && other.getParameterCount() == leadingTypes.size() + 1)
            .filter(
                other ->
                    List.of(other.getParameterTypes())
                        .subList(0, leadingTypes.size())
                        .equals(leadingTypes))
            .findFirst()
            .orElse(null);
    if (defaultsConstructor != null) {
      defaultsConstructor.setAccessible(true);
    }
  }

  private static Map<Integer, Field> findParameterFields(KotlinClass.Creator creator) {
    Class<?> owner = creator.constructor().getDeclaringClass();
    Map<Integer, Field> fields = new HashMap<>();
    if (!KotlinClasses.hasKind(owner, KotlinClass.Kind.DATA_CLASS)
        && KotlinIntrospector.isImplicitCreator(creator)) {
      for (int index = 0; index < creator.parameters().size(); index++) {
        for (Field field : InstanceFields.list(owner)) {
          if (field.getName().equals(creator.parameters().get(index).name())
              && field
                  .getGenericType()
                  .equals(creator.constructor().getParameters()[index].getParameterizedType())) {
            fields.putIfAbsent(index, field);
          }
        }
      }
    }
    return fields;
  }

  @Override
  public Object createFromObjectWith(
      DeserializationContext context, SettableBeanProperty[] parameters, PropertyValueBuffer buffer)
      throws IOException {
    var values = new Object[parameters.length];
    var defaultMasks = new int[Math.ceilDiv(parameters.length, Integer.SIZE)];
    boolean usesDefaults = false;
    for (int index = 0; index < parameters.length; index++) {
      SettableBeanProperty parameter = parameters[index];
      if (!buffer.hasParameter(parameter) && usesDefault(index, parameter)) {
        Class<?> type = creator.constructor().getParameterTypes()[index];
        values[index] = type.isPrimitive() ? ClassUtil.defaultValue(type) : null;
        defaultMasks[index / Integer.SIZE] |= 1 << (index % Integer.SIZE);
        usesDefaults = true;
      } else {
        values[index] =
            checkArgument(
                context,
                index,
                parameter,
                RequiredFields.getArgument(
                    context, parameter, buffer, requiredIndexes.contains(index)));
      }
    }
    Object bean =
        usesDefaults
            ? createWithDefaults(context, values, defaultMasks)
            : delegate().createFromObjectWith(context, values);
    fieldsByIndex.forEach(
        (index, field) -> {
          if (buffer.hasParameter(parameters[index]) && values[index] != null) {
            restoreField(bean, field, values[index]);
          }
        });
    return bean;
  }

  /**
   * The JSON has the value of the field. The constructor of {@code class Price(cents: Long) { val
   * cents = cents * 100 }} takes it for its parameter, and the metadata does not show the
   * difference.
   */
  private static void restoreField(Object bean, Field field, Object value) {
    if (Objects.deepEquals(InstanceFields.getValue(field, bean), value)) {
      return;
    }
    if (InstanceFields.listWithTransient(bean.getClass())
        .anyMatch(InstanceFields::isLazyDelegate)) {
      throw new UnsupportedClassException(
          bean.getClass(),
          "its lazy properties may read the parameter "
              + field.getName()
              + ", which differs from the field. Make it a property, or add a @JsonCreator");
    }
    InstanceFields.setValue(field, bean, value);
  }

  private Object createWithDefaults(
      DeserializationContext context, Object[] values, int[] defaultMasks) throws IOException {
    Object[] allValues = Arrays.copyOf(values, values.length + defaultMasks.length + 1);
    for (int index = 0; index < defaultMasks.length; index++) {
      allValues[values.length + index] = defaultMasks[index];
    }
    try {
      return Objects.requireNonNull(defaultsConstructor).newInstance(allValues);
    } catch (ReflectiveOperationException e) {
      throw context.instantiationException(
          getValueClass(), Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  /** As for a Java class, a string or an integer stands for the only argument of a constructor. */
  @Override
  public boolean canCreateFromString() {
    return hasOnlyParameter(String.class) || super.canCreateFromString();
  }

  @Override
  public Object createFromString(DeserializationContext context, String value) throws IOException {
    return hasOnlyParameter(String.class)
        ? createFromArgument(context, value)
        : super.createFromString(context, value);
  }

  @Override
  public Object createFromInt(DeserializationContext context, int value) throws IOException {
    return hasOnlyParameter(int.class) || hasOnlyParameter(long.class)
        ? createFromArgument(context, value)
        : super.createFromInt(context, value);
  }

  @Override
  public Object createFromLong(DeserializationContext context, long value) throws IOException {
    return hasOnlyParameter(long.class)
        ? createFromArgument(context, value)
        : super.createFromLong(context, value);
  }

  private boolean hasOnlyParameter(Class<?> type) {
    return valueClassesByIndex.isEmpty()
        && List.of(creator.constructor().getParameterTypes()).equals(List.of(type));
  }

  private Object createFromArgument(DeserializationContext context, Object value)
      throws IOException {
    return delegate().createFromObjectWith(context, new Object[] {value});
  }

  private boolean usesDefault(int index, SettableBeanProperty parameter) {
    KotlinClass.CreatorParameter declared = creator.parameters().get(index);
    return declared.hasDefault()
        && parameter.getInjectableValueId() == null
        && !parameter.isRequired()
        && !(omittableIndexes.contains(index)
            && (declared.type().isNullable() || parameter.getType().isPrimitive()));
  }

  private @Nullable Object checkArgument(
      DeserializationContext context,
      int index,
      SettableBeanProperty parameter,
      @Nullable Object value)
      throws JsonMappingException {
    KotlinClass.DeclaredType type = creator.parameters().get(index).type();
    KotlinValueClass valueClass = valueClassesByIndex.get(index);
    boolean isValid =
        valueClass == null
            ? type.admitsValue(value) || type.tryBoxNulls(value)
            : value != null || type.isNullable() || valueClass.admitsNull();
    if (!isValid) {
      throw KotlinNullability.createError(context, parameter);
    }
    // The deserializer that a property's annotation names returns an instance of the value class.
    return valueClass == null ? value : valueClass.unbox(value);
  }
}
