package dev.mailrun.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses messages that this module stored. A parse error means corruption and is fatal. */
final class StoredMessages {
  private StoredMessages() {}

  static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "A stored message of " + bytes.size() + " bytes is corrupt", e);
    }
  }
}
