package dev.mailrun.sdk.internal.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses null for one Kotlin property whose type is not nullable, and for such elements.
 *
 * <p>The compiler describes a class in its annotation {@code kotlin.Metadata}: {@code d1} has two
 * protobuf messages, of which the second is a {@code Class} of Kotlin's {@code metadata.proto}, and
 * {@code d2} has their strings. Kotlin's own readers are not in its standard library.
 */
final class KotlinNullability {
  private static final int CLASS_PROPERTY = 10;
  private static final int PROPERTY_NAME = 2;
  private static final int PROPERTY_RETURN_TYPE = 3;
  private static final int PROPERTY_FLAGS = 11;
  private static final int PROPERTY_SIGNATURE = 100;
  private static final int SIGNATURE_FIELD = 1;
  private static final int FIELD_DESCRIPTOR = 2;
  private static final int TYPE_ARGUMENT = 2;
  private static final int TYPE_NULLABLE = 3;
  private static final int TYPE_FLEXIBLE_UPPER_BOUND = 5;
  private static final int TYPE_CLASS_NAME = 6;
  private static final int ARGUMENT_TYPE = 2;
  private static final long LATEINIT_FLAG = 1 << 12;

  /** A type, with its last argument, which is that of the values of a container. */
  private record KotlinType(boolean isNullable, @Nullable KotlinType lastArgument) {
    boolean admitsValue(@Nullable Object value) {
      if (value == null || lastArgument == null) {
        return value != null || isNullable;
      }
      Collection<?> elements =
          value instanceof Object[] || ObjectGraphs.isOfJdkClass(value)
              ? ValueComparison.listContents(value)
              : null;
      return elements == null || elements.stream().allMatch(lastArgument::admitsValue);
    }
  }

  private final String propertyName;
  private final Field field;
  private final KotlinType type;

  private KotlinNullability(String propertyName, Field field, KotlinType type) {
    this.propertyName = propertyName;
    this.field = field;
    this.type = type;
  }

  static List<KotlinNullability> listChecks(
      DeserializationConfig config, BeanDescription description) {
    List<KotlinNullability> checks = new ArrayList<>();
    if (CodecVersion.isFirstStrict(config)) {
      return checks;
    }
    for (Field field : InstanceFields.listDeclared(description.getBeanClass())) {
      KotlinType type = findType(field);
      for (BeanPropertyDefinition property : description.findProperties()) {
        if (type != null && property.hasField() && field.equals(property.getField().getMember())) {
          checks.add(new KotlinNullability(property.getName(), field, type));
        }
      }
    }
    return checks;
  }

  /** Returns null unless Kotlin's compiler has written {@code type}. */
  static @Nullable Annotation findMetadata(Class<?> type) {
    return Arrays.stream(type.getAnnotations())
        .filter(annotation -> annotation.annotationType().getName().equals("kotlin.Metadata"))
        .findFirst()
        .orElse(null);
  }

  void checkValue(DeserializationContext context, BeanDeserializerBase deserializer, Object bean)
      throws JsonMappingException {
    if (!field.getDeclaringClass().isInstance(bean)
        || type.admitsValue(InstanceFields.getValue(field, bean))) {
      return;
    }
    SettableBeanProperty property = deserializer.findProperty(propertyName);
    if (property != null && !mayBeAssignedLater(property)) {
      var error =
          MismatchedInputException.from(
              context.getParser(),
              property.getType(),
              "the field is missing, is null or contains null, and its Kotlin type is not nullable");
      error.prependPath(bean, propertyName);
      throw error;
    }
  }

  private static boolean mayBeAssignedLater(SettableBeanProperty property) {
    return property.getAnnotation(JsonBackReference.class) != null
        || (property.hasValueDeserializer()
            && property.getValueDeserializer().getObjectIdReader() != null);
  }

  /** Returns null if the metadata does not tell which values {@code field} can hold. */
  private static @Nullable KotlinType findType(Field field) {
    Annotation metadata = findMetadata(field.getDeclaringClass());
    if (metadata == null || field.getType().isPrimitive()) {
      return null;
    }
    try {
      UnknownFieldSet property = findProperty(metadata, field.getName());
      UnknownFieldSet type = readLastMessage(property, PROPERTY_RETURN_TYPE);
      // A descriptor is stored for a generic array, and for a value class, whose field holds the
      // wrapped value. That can be null.
      boolean hasOtherType =
          readLastMessage(readLastMessage(property, PROPERTY_SIGNATURE), SIGNATURE_FIELD)
                  .hasField(FIELD_DESCRIPTOR)
              && !(field.getType().isArray() && type.hasField(TYPE_ARGUMENT));
      return hasOtherType || (readNumber(property, PROPERTY_FLAGS) & LATEINIT_FLAG) != 0
          ? null
          : readType(type);
    } catch (IOException | ReflectiveOperationException e) {
      // A later compiler may use another format, and its classes must remain readable.
      return null;
    }
  }

  /** Returns an empty message if the class has no property {@code name}. */
  private static UnknownFieldSet findProperty(Annotation metadata, String name)
      throws IOException, ReflectiveOperationException {
    String data = String.join("", readStrings(metadata, "d1"));
    List<String> strings = readStrings(metadata, "d2");
    // A leading zero marks the encoding with one byte for each character.
    if (data.startsWith("\0")) {
      var input = CodedInputStream.newInstance(data.substring(1).getBytes(ISO_8859_1));
      input.skipRawBytes(input.readRawVarint32());
      for (var bytes :
          UnknownFieldSet.parseFrom(input).getField(CLASS_PROPERTY).getLengthDelimitedList()) {
        UnknownFieldSet property = UnknownFieldSet.parseFrom(bytes);
        long nameIndex = readNumber(property, PROPERTY_NAME);
        if (nameIndex < strings.size() && strings.get((int) nameIndex).equals(name)) {
          return property;
        }
      }
    }
    return UnknownFieldSet.getDefaultInstance();
  }

  /** Returns null for a type parameter, a star projection and a type that comes from Java. */
  private static @Nullable KotlinType readType(UnknownFieldSet type) throws IOException {
    return type.hasField(TYPE_CLASS_NAME) && !type.hasField(TYPE_FLEXIBLE_UPPER_BOUND)
        ? new KotlinType(
            readNumber(type, TYPE_NULLABLE) != 0,
            readType(readLastMessage(readLastMessage(type, TYPE_ARGUMENT), ARGUMENT_TYPE)))
        : null;
  }

  private static List<String> readStrings(Annotation metadata, String elementName)
      throws ReflectiveOperationException {
    return List.of((String[]) metadata.annotationType().getMethod(elementName).invoke(metadata));
  }

  private static UnknownFieldSet readLastMessage(UnknownFieldSet message, int fieldNumber)
      throws IOException {
    var values = message.getField(fieldNumber).getLengthDelimitedList();
    return values.isEmpty()
        ? UnknownFieldSet.getDefaultInstance()
        : UnknownFieldSet.parseFrom(values.getLast());
  }

  private static long readNumber(UnknownFieldSet message, int fieldNumber) {
    List<Long> values = message.getField(fieldNumber).getVarintList();
    return values.isEmpty() ? 0 : values.getLast();
  }
}
