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
 * @param jointVoters empty, or the two voters in which the voter sets of a joint configuration
 *     differ. A quorum then needs a majority of each set.
 * @param resizing whether one set has both joint voters and the other has neither. Otherwise one
 *     joint voter is replacing the other, and each set has one.
 */
public record Membership(
    List<Integer> voters, List<Integer> learners, List<Integer> jointVoters, boolean resizing) {
  /** The membership of a replica that has not yet received a snapshot. */
  public static final Membership EMPTY = new Membership(List.of(), List.of());

  private static final int FORMAT_VERSION = 1;
  private static final int JOINT_FORMAT_VERSION = 2;
  private static final int RESIZING_FORMAT_VERSION = 3;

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
    resizing &= !jointVoters.isEmpty();
    if (resizing && voters.size() < 3) {
      throw new IllegalArgumentException("expected at least 3 voters in a resize, got " + voters);
    }
  }

  public Membership(List<Integer> voters, List<Integer> learners) {
    this(voters, learners, List.of(), /* resizing= */ false);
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
    if (resizing) {
      return List.of(voters, removeAll(voters, jointVoters));
    }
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
        add(voters, nodeId), remove(learners, nodeId), List.of(nodeId, replacedId), false);
  }

  /** Returns the joint configuration of the voters with and without the two {@code nodeIds}. */
  public Membership withResize(List<Integer> nodeIds) {
    Membership larger = withVoter(nodeIds.getFirst()).withVoter(nodeIds.getLast());
    return new Membership(larger.voters, larger.learners, nodeIds, /* resizing= */ true);
  }

  /** The result is not a joint configuration, even if {@code nodeId} is a voter already. */
  public Membership withVoter(int nodeId) {
    return new Membership(add(voters, nodeId), remove(learners, nodeId));
  }

  public Membership withLearner(int nodeId) {
    return new Membership(
        remove(voters, nodeId), add(learners, nodeId), keepJointVoters(nodeId), resizing);
  }

  public Membership without(int nodeId) {
    return new Membership(
        remove(voters, nodeId), remove(learners, nodeId), keepJointVoters(nodeId), resizing);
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
   * integers. Releases before state machine version 3 cannot decode a joint configuration, and
   * those before version 4 no resize.
   */
  public ByteString encode() {
    List<Integer> members = getMembers();
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES * (2 + jointVoters.size() + members.size()));
    int jointVersion = resizing ? RESIZING_FORMAT_VERSION : JOINT_FORMAT_VERSION;
    buffer.putInt(jointVoters.isEmpty() ? FORMAT_VERSION : jointVersion);
    jointVoters.forEach(buffer::putInt);
    buffer.putInt(voters.size());
    members.forEach(buffer::putInt);
    return ByteString.copyFrom(buffer.flip());
  }

  public static Membership decode(ByteString data) {
    ByteBuffer buffer = data.asReadOnlyByteBuffer();
    int version = buffer.getInt();
    if (version < FORMAT_VERSION || version > RESIZING_FORMAT_VERSION) {
      throw new IllegalArgumentException("unsupported membership format version " + version);
    }
    List<Integer> jointVoters =
        version != FORMAT_VERSION ? List.of(buffer.getInt(), buffer.getInt()) : List.of();
    int voterCount = buffer.getInt();
    List<Integer> members = new ArrayList<>();
    while (buffer.hasRemaining()) {
      members.add(buffer.getInt());
    }
    return new Membership(
        members.subList(0, voterCount),
        members.subList(voterCount, members.size()),
        jointVoters,
        version == RESIZING_FORMAT_VERSION);
  }

  private static List<Integer> add(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().toList();
  }

  private static List<Integer> removeAll(List<Integer> nodeIds, List<Integer> removedIds) {
    return nodeIds.stream().filter(id -> !removedIds.contains(id)).toList();
  }

  private static List<Integer> remove(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }
}
