package dev.mailrun.migration.release;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Changes random fields of protobuf messages, to extreme values or to values seen before. */
final class MessageMutator {
  private static final int MAX_SAMPLE_COUNT = 64;
  private static final int MAX_NEW_DEPTH = 3;
  private static final long[] NUMBERS = {
    0,
    1,
    -1,
    2,
    3,
    1_000,
    1_001,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };
  private static final double[] DOUBLES = {
    0, -1, 1e-300, 0.5, 1e300, Double.NaN, Double.POSITIVE_INFINITY
  };
  private static final List<String> STRINGS =
      List.of(
          "",
          "a",
          "a:b",
          "\0",
          "\uD83D\uDE9A".repeat(128),
          "mailrun:key:key-0",
          "mailrun:child:run-0");

  private final Random random;

  /** Recent values by message descriptor, or by Java type for the other fields. */
  private final Map<Object, List<Object>> samplesByType = new HashMap<>();

  MessageMutator(Random random) {
    this.random = random;
  }

  /** Remembers the values in {@code message}, so that mutations can refer to existing state. */
  void addSamples(Message message) {
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                addSample(field, element);
              }
            });
  }

  private void addSample(FieldDescriptor field, Object value) {
    List<Object> samples = samplesByType.computeIfAbsent(getType(field), _ -> new ArrayList<>());
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(value);
    } else {
      samples.set(random.nextInt(MAX_SAMPLE_COUNT), value);
    }
    if (value instanceof Message child) {
      addSamples(child);
    }
  }

  private static Object getType(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> field.getMessageType();
      case ENUM -> field.getEnumType();
      default -> field.getJavaType();
    };
  }

  /** Returns {@code message} with one to three changes. */
  Message mutateMessage(Message message) {
    Message mutant = message;
    for (int count = random.nextInt(3); count >= 0; count--) {
      mutant = mutateField(mutant, 0);
    }
    return mutant;
  }

  private Message mutateField(Message message, int newDepth) {
    Descriptor descriptor = message.getDescriptorForType();
    if (descriptor.getFields().isEmpty()) {
      return message;
    }
    List<FieldDescriptor> present = List.copyOf(message.getAllFields().keySet());
    FieldDescriptor field =
        pickElement(present.isEmpty() || random.nextInt(3) == 0 ? descriptor.getFields() : present);
    Message.Builder builder = message.toBuilder();
    if (random.nextInt(10) == 0) {
      return builder.clearField(field).build();
    }
    if (!field.isRepeated()) {
      return builder.setField(field, mutateValue(field, message.getField(field), newDepth)).build();
    }
    List<Object> elements = new ArrayList<>((List<?>) message.getField(field));
    if (elements.isEmpty() || random.nextBoolean()) {
      Object added =
          elements.isEmpty() || random.nextBoolean()
              ? mutateValue(field, getDefaultElement(builder, field), newDepth)
              : pickElement(elements);
      elements.add(random.nextInt(elements.size() + 1), added);
    } else {
      int index = random.nextInt(elements.size());
      elements.set(index, mutateValue(field, elements.get(index), newDepth));
    }
    return builder.setField(field, elements).build();
  }

  private static Object getDefaultElement(Message.Builder builder, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> builder.newBuilderForField(field).build();
      case INT -> 0;
      case LONG -> 0L;
      default -> "";
    };
  }

  private Object mutateValue(FieldDescriptor field, Object value, int newDepth) {
    List<Object> samples = samplesByType.getOrDefault(getType(field), List.of());
    if (!samples.isEmpty() && random.nextInt(4) == 0) {
      return pickElement(samples);
    }
    return switch (field.getJavaType()) {
      case INT -> (int) mutateNumber((Integer) value);
      case LONG -> mutateNumber((Long) value);
      case FLOAT -> (float) DOUBLES[random.nextInt(DOUBLES.length)];
      case DOUBLE -> DOUBLES[random.nextInt(DOUBLES.length)];
      case BOOLEAN -> !value.equals(true);
      case STRING -> pickElement(STRINGS);
      case BYTE_STRING -> createBytes();
      case ENUM ->
          random.nextInt(10) == 0
              ? field.getEnumType().findValueByNumberCreatingIfUnknown(77)
              : pickElement(field.getEnumType().getValues());
      case MESSAGE -> mutateChild((Message) value, newDepth);
    };
  }

  private Message mutateChild(Message child, int newDepth) {
    if (child.getSerializedSize() > 0) {
      return mutateField(child, newDepth);
    }
    Message mutant = child;
    for (int count = random.nextInt(4); count > 0 && newDepth < MAX_NEW_DEPTH; count--) {
      mutant = mutateField(mutant, newDepth + 1);
    }
    return mutant;
  }

  private long mutateNumber(long number) {
    return random.nextBoolean()
        ? NUMBERS[random.nextInt(NUMBERS.length)]
        : number + random.nextInt(-3, 4);
  }

  private ByteString createBytes() {
    byte[] bytes = new byte[1 << random.nextInt(14)];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
