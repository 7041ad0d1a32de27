package dev.mailrun.server.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Request;
import java.io.IOException;
import java.util.BitSet;

/** Parses the frames of clients, within limits on the memory and the work that one can cause. */
final class ClientFrames {
  private static final int MAX_HELLO_BYTES = 16 << 10;
  private static final int MAX_REQUEST_COUNT = 1 << 16;

  /** Unknown fields are dropped, because no limit on a known field would count them. */
  private static final Parser<ClientFrame> FRAME_PARSER =
      DiscardUnknownFieldsParser.wrap(ClientFrame.parser());

  private static final Parser<ClientHello> HELLO_PARSER =
      DiscardUnknownFieldsParser.wrap(ClientHello.parser());

  private ClientFrames() {}

  /** Parses only the hello, so that a client without a token causes no work for its requests. */
  static ClientHello parseHello(byte[] frame) throws InvalidProtocolBufferException {
    CodedInputStream input = CodedInputStream.newInstance(frame);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == ClientFrame.HELLO_FIELD_NUMBER) {
          int byteCount = input.readRawVarint32();
          checkLimit("bytes in its hello", byteCount, MAX_HELLO_BYTES);
          return HELLO_PARSER.parseFrom(input.readRawBytes(byteCount));
        }
        input.skipField(tag);
      }
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
    return ClientHello.getDefaultInstance();
  }

  static ClientFrame parseFrame(byte[] bytes) throws InvalidProtocolBufferException {
    FieldLimit.check(bytes, ClientFrame.getDescriptor());
    // Payloads are copied: a slice would keep the whole frame on the heap while its command waits.
    ClientFrame frame = FRAME_PARSER.parseFrom(bytes);
    checkLimit("requests", frame.getRequestsCount(), MAX_REQUEST_COUNT);
    return frame;
  }

  /**
   * Returns the indexes of the requests with a valid send or commit, which are most of a node's
   * load. Their sizes and the hashes of their run IDs are then computed too, and their objects keep
   * them.
   */
  static BitSet validateCommands(ClientFrame frame) {
    var validIndexes = new BitSet();
    for (int index = 0; index < frame.getRequestsCount(); index++) {
      Request request = frame.getRequests(index);
      Command command = request.getCommand();
      if ((command.hasSend() || command.hasCommit())
          && CommandHandlers.validateCommand(command) == null) {
        validIndexes.set(index);
        var _ = request.getSerializedSize() + command.getRunId().hashCode();
      }
    }
    return validIndexes;
  }

  private static void checkLimit(String unit, int count, int limit)
      throws InvalidProtocolBufferException {
    if (count > limit) {
      throw new InvalidProtocolBufferException(
          "The frame has %d %s, and the limit is %d".formatted(count, unit, limit));
    }
  }
}
