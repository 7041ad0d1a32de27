package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.Converter;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps a Kotlin value class as the value that it wraps. A property of such a class usually holds
 * that value "unboxed", without an instance of the class.
 */
final class KotlinValueClass {
  private static final Map<String, Integer> BIT_COUNTS_BY_UNSIGNED_CLASS_NAME =
      Map.of("kotlin.UByte", 8, "kotlin.UShort", 16, "kotlin.UInt", 32, "kotlin.ULong", 64);

  private final Class<?> type;
  private final Field field;
  private final Method boxMethod;

  /** The constructor or the {@code @JsonCreator}. It returns the unboxed value. */
  private final Method constructorMethod;

  /** 0 unless the class is one of Kotlin's unsigned integers. */
  private final int unsignedBitCount;

  /** Null unless the wrapped value is itself of an unboxed value class. */
  private final @Nullable KotlinValueClass wrappedClass;

  /** The declared type of the wrapped value, if it has type arguments and is not unboxed. */
  private final KotlinClass.@Nullable DeclaredType containerType;

  KotlinValueClass(Class<?> type) {
    this.type = type;
    this.field = InstanceFields.listDeclared(type).getFirst();
    KotlinClass.Property property = KotlinClasses.findProperty(field);
    this.wrappedClass =
        property != null && isUnboxed(property.type(), field.getType())
            ? new KotlinValueClass(Objects.requireNonNull(property.type().jvmClass()))
            : null;
    this.containerType =
        property != null && wrappedClass == null && property.type().lastArgument() != null
            ? property.type()
            : null;
    this.unsignedBitCount = BIT_COUNTS_BY_UNSIGNED_CLASS_NAME.getOrDefault(type.getName(), 0);
    try {
      boxMethod = type.getDeclaredMethod("box-impl", field.getType());
      Method factoryMethod = findFactoryMethod(type, field.getType());
      constructorMethod =
          factoryMethod != null
              ? factoryMethod
              : type.getDeclaredMethod("constructor-impl", field.getType());
    } catch (NoSuchMethodException e) {
      throw new UnsupportedClassException(type, "it lacks the method " + e.getMessage());
    }
    boxMethod.setAccessible(true);
    constructorMethod.setAccessible(true);
  }

  /**
   * Returns whether a member of {@code declared} type and {@code jvmClass} holds a wrapped value.
   */
  static boolean isUnboxed(KotlinClass.DeclaredType declared, Class<?> jvmClass) {
    return declared.jvmClass() != jvmClass
        && KotlinClasses.hasKind(declared.jvmClass(), KotlinClass.Kind.VALUE_CLASS);
  }

  private static @Nullable Method findFactoryMethod(Class<?> type, Class<?> wrappedType) {
    Method method =
        Arrays.stream(type.getDeclaredMethods())
            .filter(other -> other.isAnnotationPresent(JsonCreator.class))
            .findFirst()
            .orElse(null);
    if (method != null
        && !(Modifier.isStatic(method.getModifiers())
            && List.of(method.getParameterTypes()).equals(List.of(wrappedType)))) {
      throw new UnsupportedClassException(
          type,
          "its @JsonCreator has other parameters than the wrapped value. Use @JsonDeserialize");
    }
    return method;
  }

  /** Returns whether an instance can wrap null. */
  boolean admitsNull() {
    KotlinClass.Property property = KotlinClasses.findProperty(field);
    return property == null || property.type().isNullable();
  }

  /** Returns the instance that is written as null, or null if the declaration has none. */
  @Nullable Object createFromNull() {
    return wrapsNullable()
        ? box(unbox(Reflection.invokeMethod(constructorMethod, null, new Object[] {null})))
        : null;
  }

  private boolean wrapsNullable() {
    KotlinClass.Property property = KotlinClasses.findProperty(field);
    return (property != null && property.type().isMarkedNullable())
        || (wrappedClass != null && wrappedClass.wrapsNullable());
  }

  Object box(@Nullable Object unboxed) {
    return Reflection.invokeMethod(boxMethod, null, unboxed);
  }

  /** Returns any other {@code value} than an instance of this class as it is. */
  @Nullable Object unbox(@Nullable Object value) {
    return value != null && type.isInstance(value) ? InstanceFields.getValue(field, value) : value;
  }

  Converter<Object, Object> createBoxingConverter(Type unboxedType) {
    return new FunctionConverter(unboxedType, type, this::box);
  }

  /** {@code declaredType} is this class with its type arguments. */
  Converter<Object, Object> createUnboxingConverter(JavaType declaredType, Type unboxedType) {
    return new FunctionConverter(declaredType, unboxedType, this::unbox);
  }

  /**
   * Returns this class with the type arguments that its JSON depends on, as the property {@code
   * name} of {@code owner} declares them.
   */
  JavaType resolveType(KotlinClass.DeclaredType declared, Class<?> owner, String name) {
    if (!hasTypeVariable(getJsonType())) {
      return TypeFactory.defaultInstance().constructType(type);
    }
    JavaType resolved = KotlinTypes.findJavaType(declared);
    if (resolved == null) {
      throw new UnsupportedClassException(
          owner,
          "the type arguments of its property "
              + name
              + " are unknown at run time. Declare it without the value class "
              + type.getName());
    }
    return resolved;
  }

  private static boolean hasTypeVariable(Type type) {
    return switch (type) {
      case Class<?> unused -> false;
      case ParameterizedType generic ->
          Arrays.stream(generic.getActualTypeArguments())
              .anyMatch(KotlinValueClass::hasTypeVariable);
      case WildcardType wildcard -> hasTypeVariable(wildcard.getUpperBounds()[0]);
      default -> true;
    };
  }

  /** Converts an instance to what its JSON shows. */
  Converter<Object, Object> createWriteConverter() {
    return new FunctionConverter(type, getJsonType(), this::toJsonValue);
  }

  /** {@code declaredType} is this class with its type arguments. */
  Converter<Object, Object> createReadConverter(JavaType declaredType) {
    return new FunctionConverter(resolveJsonType(declaredType), type, this::fromJsonValue);
  }

  private JavaType resolveJsonType(JavaType declaredType) {
    if (wrappedClass == null) {
      return TypeFactory.defaultInstance()
          .resolveMemberType(getJsonType(), declaredType.getBindings());
    }
    KotlinClass.Property property = Objects.requireNonNull(KotlinClasses.findProperty(field));
    return wrappedClass.resolveJsonType(
        wrappedClass.resolveType(property.type(), type, property.name()));
  }

  JsonSerializer<Object> createKeySerializer() {
    return new JsonSerializer<>() {
      @Override
      public void serialize(Object key, JsonGenerator json, SerializerProvider provider)
          throws IOException {
        Object value = Objects.requireNonNull(toJsonValue(key), "a key wraps null");
        provider.findKeySerializer(value.getClass(), null).serialize(value, json, provider);
      }
    };
  }

  KeyDeserializer createKeyDeserializer(JavaType declaredType) {
    JavaType keyType = resolveJsonType(declaredType);
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String key, DeserializationContext context) throws IOException {
        return fromJsonValue(
            context.findKeyDeserializer(keyType, null).deserializeKey(key, context));
      }
    };
  }

  /** Jackson applies no converter to the result of another, so nested value classes share one. */
  private Type getJsonType() {
    if (unsignedBitCount > 0) {
      return BigInteger.class;
    }
    if (isDuration()) {
      return Duration.class;
    }
    if (wrappedClass != null) {
      return wrappedClass.getJsonType();
    }
    if (type.getName().equals("kotlin.Result")) {
      // Its field is declared as Any.
      return type.getTypeParameters()[0];
    }
    // A nullable property or element admits null, which the deserializer of a primitive refuses.
    return field.getType().isPrimitive()
        ? ClassUtil.wrapperType(field.getType())
        : field.getGenericType();
  }

  private @Nullable Object toJsonValue(Object instance) {
    if (unsignedBitCount > 0) {
      return new BigInteger(instance.toString());
    }
    if (isDuration()) {
      return Duration.parse(
          (String)
              Reflection.invokeMethod(
                  Reflection.getMethod(type, "toIsoString-impl", long.class),
                  null,
                  unbox(instance)));
    }
    Object value = unbox(instance);
    return wrappedClass == null || value == null
        ? value
        : wrappedClass.toJsonValue(wrappedClass.box(value));
  }

  /** The number in Kotlin's Duration includes a flag for its unit, so the JSON is ISO 8601. */
  private boolean isDuration() {
    return type.getName().equals("kotlin.time.Duration");
  }

  private Object parseDuration(Duration duration) {
    Object companion =
        Objects.requireNonNull(
            InstanceFields.getValue(Reflection.getField(type, "Companion"), null));
    Method parser =
        Reflection.getMethod(companion.getClass(), "parseIsoString-UwyO8pc", String.class);
    Object instance = box(Reflection.invokeMethod(parser, companion, duration.toString()));
    if (!duration.equals(toJsonValue(instance))) {
      throw new IllegalArgumentException("kotlin.time.Duration cannot hold " + duration);
    }
    return instance;
  }

  private Object fromJsonValue(Object value) {
    if (isDuration()) {
      return parseDuration((Duration) value);
    }
    boolean hasValidElements =
        containerType == null
            || containerType.admitsValue(value)
            || containerType.tryBoxNulls(value);
    if (!hasValidElements) {
      throw new IllegalArgumentException(
          type.getName() + " contains null, and its Kotlin element type is not nullable");
    }
    Object unboxed =
        unsignedBitCount > 0
            ? toUnsigned((BigInteger) value)
            : wrappedClass == null ? value : wrappedClass.unbox(wrappedClass.fromJsonValue(value));
    return box(unbox(Reflection.invokeMethod(constructorMethod, null, unboxed)));
  }

  private Object toUnsigned(BigInteger number) {
    if (number.signum() < 0 || number.bitLength() > unsignedBitCount) {
      throw new IllegalArgumentException(number + " is out of the range of " + type.getName());
    }
    return switch (unsignedBitCount) {
      case Byte.SIZE -> number.byteValue();
      case Short.SIZE -> number.shortValue();
      case Integer.SIZE -> number.intValue();
      default -> number.longValue();
    };
  }
}
