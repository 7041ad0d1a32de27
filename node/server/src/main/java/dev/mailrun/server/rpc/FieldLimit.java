package dev.mailrun.server.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Bounds the heap that parsing a frame can take. A field of two bytes can become an object of
 * fifty, so the size limit of a frame alone would let one client exhaust the heap.
 */
final class FieldLimit {
  private static final int MAX_FIELD_COUNT = 400_000;
  private static final int MIN_FIELD_BYTES = 2;

  private int fieldCount;

  private FieldLimit() {}

  /** Counts the fields of a message whose {@code type} is not recursive, unless it is small. */
  static void check(byte[] frame, Descriptor type) throws InvalidProtocolBufferException {
    if (frame.length <= MAX_FIELD_COUNT * MIN_FIELD_BYTES) {
      return;
    }
    try {
      new FieldLimit().countFields(CodedInputStream.newInstance(frame), type);
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  private void countFields(CodedInputStream input, Descriptor type) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int wireType = WireFormat.getTagWireType(tag);
      if (++fieldCount > MAX_FIELD_COUNT || wireType == WireFormat.WIRETYPE_START_GROUP) {
        throw new InvalidProtocolBufferException(
            "A frame may have no groups and at most " + MAX_FIELD_COUNT + " fields");
      }
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        countFields(input, field.getMessageType());
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
    }
  }
}
