package dev.mailrun.engine.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.mailrun.engine.format.BlockGroup;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.engine.format.StoredList;
import dev.mailrun.engine.format.StoredPayload;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A field of {@link RunRecord} or of a message in it. A repeated message stands for its first
 * element.
 */
record FieldPath(List<FieldDescriptor> fields) {
  /** The containers of payloads and items, which an operation treats as a whole. */
  private static final Set<Descriptor> CONTAINERS =
      Set.of(
          StoredPayload.getDescriptor(),
          StoredList.getDescriptor(),
          StoredEntry.getDescriptor(),
          BlockGroup.getDescriptor());

  /** Lists the fields that are no message of the engine's own format. */
  static List<FieldPath> listAll() {
    return listFields(List.of(), RunRecord.getDescriptor()).toList();
  }

  private static Stream<FieldPath> listFields(List<FieldDescriptor> parents, Descriptor type) {
    return type.getFields().stream()
        .flatMap(
            field -> {
              List<FieldDescriptor> path =
                  Stream.concat(parents.stream(), Stream.of(field)).toList();
              return isOwnMessage(field) && !CONTAINERS.contains(field.getMessageType())
                  ? listFields(path, field.getMessageType())
                  : Stream.of(new FieldPath(path));
            });
  }

  private static boolean isOwnMessage(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field
            .getMessageType()
            .getFile()
            .getPackage()
            .equals(RunRecord.getDescriptor().getFile().getPackage());
  }

  String getName() {
    return fields.stream().map(FieldDescriptor::getName).collect(Collectors.joining("."));
  }

  boolean isTime() {
    return fields
        .getLast()
        .getName()
        .matches(".*(_at|_times?|_since|stamp|_fence|_through|_until|retention_start)");
  }

  boolean isOfKey() {
    return fields.getFirst().getNumber() == RunRecord.KEY_RECORD_FIELD_NUMBER;
  }

  /** Returns null if the field is absent. */
  @Nullable Object findValue(RunRecord record) {
    Object value = record;
    for (FieldDescriptor field : fields) {
      Object parent = value instanceof List<?> elements ? elements.getFirst() : value;
      value = ((Message) parent).getAllFields().get(field);
      if (value == null) {
        return null;
      }
    }
    return value;
  }

  /** Sets the field to an arbitrary value, which for a 64-bit number is {@code number}. */
  void setValue(RunRecord.Builder record, long number) {
    setValue(record, 0, number);
  }

  private void setValue(Message.Builder builder, int depth, long number) {
    FieldDescriptor field = fields.get(depth);
    boolean hasElement = field.isRepeated() && builder.getRepeatedFieldCount(field) > 0;
    Object value;
    if (depth == fields.size() - 1) {
      value = createValue(builder, field, number);
    } else {
      Message.Builder child = builder.newBuilderForField(field);
      if (hasElement || !field.isRepeated()) {
        child.mergeFrom(
            (Message) (hasElement ? builder.getRepeatedField(field, 0) : builder.getField(field)));
      }
      setValue(child, depth + 1, number);
      value = child.build();
    }
    if (hasElement) {
      builder.setRepeatedField(field, 0, value);
    } else if (field.isRepeated()) {
      builder.addRepeatedField(field, value);
    } else {
      builder.setField(field, value);
    }
  }

  private static Object createValue(Message.Builder parent, FieldDescriptor field, long number) {
    return switch (field.getJavaType()) {
      case INT -> 1;
      case LONG -> number;
      case FLOAT -> 1f;
      case DOUBLE -> 1d;
      case BOOLEAN -> true;
      case STRING -> "a:b";
      case BYTE_STRING -> ByteString.copyFromUtf8("bytes!");
      case ENUM -> field.getEnumType().getValues().get(1);
      case MESSAGE -> parent.newBuilderForField(field).build();
    };
  }
}
