package dev.mailrun.replication.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.EntryType;
import dev.mailrun.replication.proto.LogEntry;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.replication.proto.Split;
import dev.mailrun.replication.proto.StoredSlots;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.storage.directory.StateFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts between stored records and the types that the code uses. */
public final class Records {
  /** The index, term and configuration version of a new group's state. */
  public static final long INITIAL_VERSION = 1;

  private Records() {}

  /** Parses data whose checksum was verified, so that a failure means a defect. */
  public static <T> T parse(Parser<T> parser, ByteString data) {
    try {
      return parser.parseFrom(data);
    } catch (InvalidProtocolBufferException e) {
      throw describeInvalidRecord(data, e);
    }
  }

  /** Like {@link #parse}, but the bytes fields of the result are views of {@code data}. */
  public static <T> T parseWithoutCopying(Parser<T> parser, ByteString data) {
    CodedInputStream input = data.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw describeInvalidRecord(data, e);
    }
  }

  private static IllegalStateException describeInvalidRecord(ByteString data, Throwable cause) {
    return new IllegalStateException(
        "invalid replication record of " + data.size() + " bytes", cause);
  }

  public static StoredSlots encodeSlots(SlotRange slots) {
    return StoredSlots.newBuilder()
        .setFirstSlot(slots.firstSlot())
        .setEndSlot(slots.endSlot())
        .build();
  }

  public static SlotRange decodeSlots(StoredSlots slots) {
    return new SlotRange(slots.getFirstSlot(), slots.getEndSlot());
  }

  public static StateFile.Mark encodeMark(SyncMark mark) {
    return new StateFile.Mark(mark.getIncarnationId(), mark.getGeneration(), mark.getPosition());
  }

  public static SyncMark decodeMark(StateFile.Mark mark) {
    return SyncMark.newBuilder()
        .setIncarnationId(mark.incarnationId())
        .setGeneration(mark.generation())
        .setPosition(mark.position())
        .build();
  }

  /** Earlier releases have only {@code suspect}, which then stands for the worse case. */
  public static Trust decodeTrust(boolean suspect, boolean unverified) {
    if (!suspect) {
      return Trust.TRUSTED;
    }
    return unverified ? Trust.UNVERIFIED : Trust.LOST;
  }

  static LogEntry encodeEntry(Entry entry) {
    EntryType type =
        switch (entry.type()) {
          case COMMAND -> EntryType.ENTRY_TYPE_COMMAND;
          case NO_OP -> EntryType.ENTRY_TYPE_NO_OP;
          case MEMBERSHIP -> EntryType.ENTRY_TYPE_MEMBERSHIP;
          case HOST -> EntryType.ENTRY_TYPE_SPLIT;
        };
    return LogEntry.newBuilder().setTerm(entry.term()).setType(type).setData(entry.data()).build();
  }

  public static List<Entry> decodeEntries(long previousIndex, List<LogEntry> encoded) {
    List<Entry> entries = new ArrayList<>(encoded.size());
    for (LogEntry entry : encoded) {
      long index = previousIndex + 1 + entries.size();
      entries.add(new Entry(index, entry.getTerm(), decodeType(entry), entry.getData()));
    }
    return entries;
  }

  private static Entry.Type decodeType(LogEntry entry) {
    return switch (entry.getType()) {
      case ENTRY_TYPE_COMMAND -> Entry.Type.COMMAND;
      case ENTRY_TYPE_NO_OP -> Entry.Type.NO_OP;
      case ENTRY_TYPE_MEMBERSHIP -> Entry.Type.MEMBERSHIP;
      case ENTRY_TYPE_SPLIT -> Entry.Type.HOST;
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("unsupported entry type " + entry.getTypeValue());
    };
  }

  /** Returns the key of a group in {@link Table#REPLICAS}. */
  public static byte[] encodeReplicaKey(int groupId) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(groupId).array();
  }

  public static WriteBatch putReplica(WriteBatch batch, int groupId, ReplicaRecord record) {
    batch.put(Table.REPLICAS, encodeReplicaKey(groupId), record.toByteArray());
    return batch;
  }

  public static ReplicaRecord parseReplica(byte[] value) {
    return parse(ReplicaRecord.parser(), ByteString.copyFrom(value));
  }

  public static NavigableMap<Integer, ReplicaRecord> readReplicas(KeyValueReader store) {
    NavigableMap<Integer, ReplicaRecord> records = new TreeMap<>();
    try (KeyValueReader.Cursor cursor = store.openCursor(Table.REPLICAS, encodeReplicaKey(-1))) {
      for (boolean found = cursor.seek(encodeReplicaKey(0)); found; found = cursor.next()) {
        records.put(ByteBuffer.wrap(cursor.getKey()).getInt(), parseReplica(cursor.getValue()));
      }
    }
    return records;
  }

  /** Returns the first state of the new group, given that of the parent at {@code split}. */
  public static AppliedState.Builder startChildState(
      AppliedState.Builder parentState, Split split) {
    return split.getDormant() ? createDormantState(parentState) : parentState;
  }

  public static AppliedState.Builder createDormantState(AppliedState.Builder parentState) {
    AppliedState.Builder state = parentState.clone();
    if (state.getAncestorTerm() == 0) {
      state.setAncestorTerm(state.getTerm()).setAncestorIndex(state.getIndex());
    }
    return state
        .setIndex(INITIAL_VERSION)
        .setTerm(INITIAL_VERSION)
        .setConfigurationVersion(INITIAL_VERSION)
        .setMembership(Membership.EMPTY.encode());
  }
}
