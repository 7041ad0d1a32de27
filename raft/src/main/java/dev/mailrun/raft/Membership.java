package dev.mailrun.raft;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The positive node IDs of a group's voters and learners, each in ascending order. */
public record Membership(List<Integer> voters, List<Integer> learners) {
  /** The membership of a replica that has not yet received a snapshot. */
  public static final Membership EMPTY = new Membership(List.of(), List.of());

  private static final int FORMAT_VERSION = 1;

  public Membership {
    voters = voters.stream().sorted().toList();
    learners = learners.stream().sorted().toList();
    long validCount =
        Stream.concat(voters.stream(), learners.stream()).filter(id -> id > 0).distinct().count();
    if (validCount != voters.size() + learners.size()) {
      throw new IllegalArgumentException(
          "expected distinct positive node IDs, got voters %s and learners %s"
              .formatted(voters, learners));
    }
  }

  public static Membership ofVoters(Collection<Integer> voters) {
    return new Membership(List.copyOf(voters), List.of());
  }

  public boolean isVoter(int nodeId) {
    return voters.contains(nodeId);
  }

  public boolean contains(int nodeId) {
    return isVoter(nodeId) || learners.contains(nodeId);
  }

  /** Returns the voters followed by the learners. */
  public List<Integer> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public int getQuorumSize() {
    return voters.size() / 2 + 1;
  }

  public Membership withVoter(int nodeId) {
    return new Membership(add(voters, nodeId), remove(learners, nodeId));
  }

  public Membership withLearner(int nodeId) {
    return new Membership(remove(voters, nodeId), add(learners, nodeId));
  }

  public Membership without(int nodeId) {
    return new Membership(remove(voters, nodeId), remove(learners, nodeId));
  }

  /** Returns the number of nodes that vote in exactly one of the two memberships. */
  long countVoterChanges(Membership other) {
    return voters.stream().filter(id -> !other.isVoter(id)).count()
        + other.voters.stream().filter(id -> !isVoter(id)).count();
  }

  /** Encodes the format version, the voter count and the members as 32-bit integers. */
  public ByteString encode() {
    List<Integer> members = getMembers();
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES * (2 + members.size()));
    buffer.putInt(FORMAT_VERSION).putInt(voters.size());
    members.forEach(buffer::putInt);
    return ByteString.copyFrom(buffer.flip());
  }

  public static Membership decode(ByteString data) {
    ByteBuffer buffer = data.asReadOnlyByteBuffer();
    int version = buffer.getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException("unsupported membership format version " + version);
    }
    int voterCount = buffer.getInt();
    List<Integer> members = new ArrayList<>();
    while (buffer.hasRemaining()) {
      members.add(buffer.getInt());
    }
    return new Membership(
        members.subList(0, voterCount), members.subList(voterCount, members.size()));
  }

  private static List<Integer> add(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().toList();
  }

  private static List<Integer> remove(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }
}
