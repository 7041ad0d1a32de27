package dev.mailrun.engine.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.HistoryBlock;
import dev.mailrun.protocol.HistoryBlockContent;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.WaitEntry;
import java.io.IOException;
import java.util.List;

/**
 * A history entry that goes into a block without being parsed.
 *
 * <p>Its events are written after the stored bytes, in a second occurrence of the entry's kind,
 * which a protobuf parser merges into the first.
 */
public final class EncodedEntry {
  private final ByteString storedBytes;
  private final List<MailboxEvent> events;

  /** The size of the second occurrence. All tags around an event have one byte. */
  private final int outcomeBytes;

  public EncodedEntry(ByteString storedBytes, List<MailboxEvent> events) {
    this.storedBytes = storedBytes;
    this.events = events;
    int sizeBytes = 0;
    for (int index = 0; index < events.size(); index++) {
      sizeBytes += computeFieldSize(events.get(index).getSerializedSize());
    }
    this.outcomeBytes = sizeBytes;
  }

  /** Returns an uncompressed block of {@code entries}. */
  public static HistoryBlock encodeBlock(List<EncodedEntry> entries) {
    int sizeBytes = 0;
    for (EncodedEntry entry : entries) {
      sizeBytes += computeFieldSize(entry.getSize());
    }
    byte[] content = new byte[sizeBytes];
    CodedOutputStream output = CodedOutputStream.newInstance(content);
    for (EncodedEntry entry : entries) {
      entry.writeTo(output, true);
    }
    return HistoryBlock.newBuilder()
        .setEntryCount(entries.size())
        .setContentBytes(sizeBytes)
        .setPlainContent(UnsafeByteOperations.unsafeWrap(content))
        .build();
  }

  int getEventCount() {
    return events.size();
  }

  int getSize() {
    return storedBytes.size() + (events.isEmpty() ? 0 : computeFieldSize(outcomeBytes));
  }

  /** Returns a serialized {@link HistoryEntry}. */
  ByteString toByteString() {
    byte[] bytes = new byte[getSize()];
    writeTo(CodedOutputStream.newInstance(bytes), false);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns this entry with the bytes that protobuf would serialize, as format 2 stores them. */
  public EncodedEntry toCanonicalEntry() {
    return new EncodedEntry(
        StoredMessages.parse(HistoryEntry.parser(), toByteString()).toByteString(), List.of());
  }

  private void writeTo(CodedOutputStream output, boolean isInBlock) {
    try {
      if (isInBlock) {
        writeFieldHeader(output, HistoryBlockContent.ENTRIES_FIELD_NUMBER, getSize());
      }
      output.writeRawBytes(storedBytes);
      if (events.isEmpty()) {
        return;
      }
      int kindField = readKindField();
      int eventsField =
          kindField == HistoryEntry.WAIT_FIELD_NUMBER
              ? WaitEntry.EVENTS_FIELD_NUMBER
              : CloseMailboxEntry.EVENTS_FIELD_NUMBER;
      writeFieldHeader(output, kindField, outcomeBytes);
      for (MailboxEvent event : events) {
        output.writeMessage(eventsField, event);
      }
    } catch (IOException e) {
      throw new IllegalStateException("A stored history entry is corrupt", e);
    }
  }

  private int readKindField() throws IOException {
    CodedInputStream input = storedBytes.newCodedInput();
    int tag = input.readTag();
    if (WireFormat.getTagFieldNumber(tag) == HistoryEntry.RECORDED_AT_FIELD_NUMBER) {
      input.skipField(tag);
      tag = input.readTag();
    }
    return WireFormat.getTagFieldNumber(tag);
  }

  private static void writeFieldHeader(CodedOutputStream output, int field, int sizeBytes)
      throws IOException {
    output.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    output.writeUInt32NoTag(sizeBytes);
  }

  private static int computeFieldSize(int contentBytes) {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(contentBytes) + contentBytes;
  }
}
