package dev.mailrun.raft;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The positive node IDs of a group's voters and learners, each in ascending order.
 *
 * @param jointVoters empty, or two voters of which one is replacing the other. The membership is
 *     then a joint configuration: a quorum needs a majority of the voters without the first, and a
 *     majority of the voters without the second.
 */
public record Membership(List<Integer> voters, List<Integer> learners, List<Integer> jointVoters) {
  /** The membership of a replica that has not yet received a snapshot. */
  public static final Membership EMPTY = new Membership(List.of(), List.of());

  private static final int FORMAT_VERSION = 1;
  private static final int JOINT_FORMAT_VERSION = 2;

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
    jointVoters = jointVoters.stream().distinct().sorted().toList();
    if (!jointVoters.isEmpty() && (jointVoters.size() != 2 || !voters.containsAll(jointVoters))) {
      throw new IllegalArgumentException(
          "expected jointVoters to be empty or two of %s, got %s".formatted(voters, jointVoters));
    }
  }

  public Membership(List<Integer> voters, List<Integer> learners) {
    this(voters, learners, List.of());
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

  /** Returns the sets of voters of which a quorum needs a majority each. */
  List<List<Integer>> listVoterSets() {
    return jointVoters.isEmpty()
        ? List.of(voters)
        : jointVoters.stream().map(nodeId -> remove(voters, nodeId)).toList();
  }

  /** Returns whether the voters that pass {@code test} are a quorum. */
  public boolean isQuorum(IntPredicate test) {
    return listVoterSets().stream().allMatch(nodeIds -> isMajority(nodeIds, test));
  }

  /** Returns whether the voters that pass {@code test} are a majority of some voter set. */
  boolean isMajorityOfAnySet(IntPredicate test) {
    return listVoterSets().stream().anyMatch(nodeIds -> isMajority(nodeIds, test));
  }

  private static boolean isMajority(List<Integer> nodeIds, IntPredicate test) {
    return 2 * nodeIds.stream().filter(test::test).count() > nodeIds.size();
  }

  /** Returns the joint configuration in which {@code nodeId} replaces voter {@code replacedId}. */
  public Membership withReplacement(int nodeId, int replacedId) {
    return new Membership(
        add(voters, nodeId), remove(learners, nodeId), List.of(nodeId, replacedId));
  }

  /** The result is not a joint configuration, even if {@code nodeId} is a voter already. */
  public Membership withVoter(int nodeId) {
    return new Membership(add(voters, nodeId), remove(learners, nodeId));
  }

  public Membership withLearner(int nodeId) {
    return new Membership(remove(voters, nodeId), add(learners, nodeId), keepJointVoters(nodeId));
  }

  public Membership without(int nodeId) {
    return new Membership(
        remove(voters, nodeId), remove(learners, nodeId), keepJointVoters(nodeId));
  }

  private List<Integer> keepJointVoters(int removedId) {
    return isVoter(removedId) ? List.of() : jointVoters;
  }

  /**
   * Returns whether every quorum of {@code next} intersects every quorum of this membership. That
   * holds if the two have voter sets that differ by at most one voter.
   */
  boolean canChangeTo(Membership next) {
    return listVoterSets().stream()
        .anyMatch(
            own -> next.listVoterSets().stream().anyMatch(other -> countChanges(own, other) <= 1));
  }

  /** Returns the number of nodes that are in exactly one of the two lists. */
  private static long countChanges(List<Integer> left, List<Integer> right) {
    return left.stream().filter(id -> !right.contains(id)).count()
        + right.stream().filter(id -> !left.contains(id)).count();
  }

  /**
   * Encodes the format version, the joint voters, the voter count and the members as 32-bit
   * integers. Releases before state machine version 3 cannot decode a joint configuration.
   */
  public ByteString encode() {
    List<Integer> members = getMembers();
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES * (2 + jointVoters.size() + members.size()));
    buffer.putInt(jointVoters.isEmpty() ? FORMAT_VERSION : JOINT_FORMAT_VERSION);
    jointVoters.forEach(buffer::putInt);
    buffer.putInt(voters.size());
    members.forEach(buffer::putInt);
    return ByteString.copyFrom(buffer.flip());
  }

  public static Membership decode(ByteString data) {
    ByteBuffer buffer = data.asReadOnlyByteBuffer();
    int version = buffer.getInt();
    if (version != FORMAT_VERSION && version != JOINT_FORMAT_VERSION) {
      throw new IllegalArgumentException("unsupported membership format version " + version);
    }
    List<Integer> jointVoters =
        version == JOINT_FORMAT_VERSION ? List.of(buffer.getInt(), buffer.getInt()) : List.of();
    int voterCount = buffer.getInt();
    List<Integer> members = new ArrayList<>();
    while (buffer.hasRemaining()) {
      members.add(buffer.getInt());
    }
    return new Membership(
        members.subList(0, voterCount), members.subList(voterCount, members.size()), jointVoters);
  }

  private static List<Integer> add(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().toList();
  }

  private static List<Integer> remove(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }
}
