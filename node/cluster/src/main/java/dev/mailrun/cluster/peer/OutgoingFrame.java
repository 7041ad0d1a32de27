package dev.mailrun.cluster.peer;

import com.google.protobuf.AbstractMessageLite;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.mailrun.cluster.wire.Envelope;
import dev.mailrun.cluster.wire.PeerFrame;
import java.io.IOException;
import java.util.List;

/**
 * A {@link PeerFrame} whose bodies are still messages. They are serialized with the frame, so the
 * entries and checkpoints in them are not first copied into an {@link Envelope}.
 */
@SuppressWarnings("rawtypes") // The type parameters of the superclass concern only its builder.
final class OutgoingFrame extends AbstractMessageLite {
  static final OutgoingFrame EMPTY = new OutgoingFrame(List.of());

  /** The fields of an {@link Envelope}. */
  record Message(int channel, MessageLite body) {
    int computeEnvelopeSize() {
      return CodedOutputStream.computeInt32Size(Envelope.CHANNEL_FIELD_NUMBER, channel)
          + CodedOutputStream.computeMessageSize(Envelope.BODY_FIELD_NUMBER, body);
    }
  }

  private final List<Message> messages;

  OutgoingFrame(List<Message> messages) {
    this.messages = messages;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  @Override
  public int getSerializedSize() {
    int sizeBytes = 0;
    for (Message message : messages) {
      int envelopeBytes = message.computeEnvelopeSize();
      sizeBytes +=
          CodedOutputStream.computeUInt32Size(PeerFrame.MESSAGES_FIELD_NUMBER, envelopeBytes)
              + envelopeBytes;
    }
    return sizeBytes;
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    for (Message message : messages) {
      output.writeTag(PeerFrame.MESSAGES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(message.computeEnvelopeSize());
      output.writeInt32(Envelope.CHANNEL_FIELD_NUMBER, message.channel());
      output.writeMessage(Envelope.BODY_FIELD_NUMBER, message.body());
    }
  }

  @Override
  public Parser<PeerFrame> getParserForType() {
    return PeerFrame.parser();
  }

  @Override
  public PeerFrame getDefaultInstanceForType() {
    return PeerFrame.getDefaultInstance();
  }

  @Override
  public PeerFrame.Builder newBuilderForType() {
    return PeerFrame.newBuilder();
  }

  @Override
  public PeerFrame.Builder toBuilder() {
    try {
      return newBuilderForType().mergeFrom(toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("An outgoing frame is not a PeerFrame", e);
    }
  }

  @Override
  public boolean isInitialized() {
    return true;
  }
}
