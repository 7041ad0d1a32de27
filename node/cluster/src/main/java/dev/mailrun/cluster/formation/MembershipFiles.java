package dev.mailrun.cluster.formation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.mailrun.cluster.wire.Admission;
import dev.mailrun.cluster.wire.AdmissionRecord;
import dev.mailrun.cluster.wire.Founding;
import dev.mailrun.cluster.wire.MembershipRecord;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.CorruptionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the two files that hold a node's identity. Either is enough to recover it. */
final class MembershipFiles {
  static final String ADMISSION_FILE = "admission";
  static final String MEMBERSHIP_FILE = "membership";

  private static final Logger LOG = LoggerFactory.getLogger(MembershipFiles.class);

  private final @Nullable AdmissionRecord admission;
  private final @Nullable MembershipRecord membership;
  private boolean damaged;

  MembershipFiles(DataDirectory directory) {
    admission = readFile(directory, ADMISSION_FILE, AdmissionRecord.parser());
    membership = readFile(directory, MEMBERSHIP_FILE, MembershipRecord.parser());
  }

  @Nullable AdmissionRecord getAdmission() {
    return admission;
  }

  /** Returns a record with node ID 0 if the node has not joined. */
  MembershipRecord getMembership() {
    if (membership != null) {
      return membership;
    }
    return admission == null ? MembershipRecord.getDefaultInstance() : deriveMembership(admission);
  }

  /** Returns the state machine version at which the node joined, or 0 if that record is lost. */
  int getAdmissionVersion() {
    return admission == null ? 0 : deriveMembership(admission).getMap().getStateMachineVersion();
  }

  boolean isDamaged() {
    return damaged;
  }

  static MembershipRecord deriveMembership(AdmissionRecord record) {
    Admission admission = record.getAdmission();
    Founding founding = admission.getFounding();
    // Founders have the IDs from 1, in the order of the tokens.
    int index = admission.getNodeId() - 1;
    boolean founder =
        index >= 0
            && index < founding.getDiskTokensCount()
            && founding.getDiskTokens(index) == record.getDiskToken();
    return MembershipRecord.newBuilder()
        .setNodeId(admission.getNodeId())
        .setMap(admission.hasMap() ? admission.getMap() : founding.getMap())
        .setBootstrapPending(founder)
        .build();
  }

  private <T> @Nullable T readFile(DataDirectory directory, String name, Parser<T> parser) {
    try {
      ByteString contents = directory.read(name);
      return contents == null ? null : parser.parseFrom(contents);
    } catch (CorruptionException | InvalidProtocolBufferException e) {
      LOG.warn("Ignoring the damaged file {}: {}", name, e.getMessage());
      damaged = true;
      return null;
    }
  }
}
