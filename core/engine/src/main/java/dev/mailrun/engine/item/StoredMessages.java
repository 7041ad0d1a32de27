package dev.mailrun.engine.item;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses messages that this module stored. A parse error means corruption and is fatal. */
public final class StoredMessages {
  private StoredMessages() {}

  /** Opens an input whose {@code bytes} fields refer to {@code bytes} instead of copying it. */
  static CodedInputStream openInput(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return input;
  }

  public static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(openInput(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "A stored message of " + bytes.size() + " bytes is corrupt", e);
    }
  }
}
