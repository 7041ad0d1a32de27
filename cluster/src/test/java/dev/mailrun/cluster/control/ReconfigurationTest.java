package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.ReplicaStatus;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconfigurationTest {
  private static final int LEADER_ID = 1;

  /** Each digit is a node ID. Node 1 leads. */
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          voters, learners, lagging, desired, expected
          123,    '',       '',      321,     none
          123,    '',       '',      124,     ADD_LEARNER 4
          123,    4,        4,       124,     none
          123,    4,        '',      124,     PROMOTE_LEARNER 4
          1234,   '',       '',      124,     REMOVE_MEMBER 3
          1234,   '',       '',      423,     none
          123,    4,        4,       125,     REMOVE_MEMBER 4
          1234,   '',       24,      124,     none
          1234,   '',       2,       124,     none
          12345,  '',       3,       145,     REMOVE_MEMBER 3
          1,      2,        2,       123,     ADD_LEARNER 3
          """)
  void choosesTheNextSafeStep(
      String voters, String learners, String lagging, String desired, String expected) {
    List<ReplicaStatus.Follower> followers =
        Stream.concat(parseIds(voters).stream(), parseIds(learners).stream())
            .filter(id -> id != LEADER_ID)
            .map(id -> new ReplicaStatus.Follower(id, 0, !parseIds(lagging).contains(id)))
            .toList();
    var leader =
        new ReplicaStatus(
            7,
            SlotRange.ALL,
            ReplicaStatus.Role.LEADER,
            LEADER_ID,
            1,
            parseIds(voters),
            parseIds(learners),
            1,
            false,
            1,
            1,
            1,
            false,
            0,
            followers);

    String step =
        Reconfiguration.chooseNext(leader, LEADER_ID, parseIds(desired))
            .map(next -> next.action() + " " + next.nodeId())
            .orElse("none");

    assertThat(step).isEqualTo(expected);
  }

  private static List<Integer> parseIds(String digits) {
    return digits.chars().mapToObj(Character::getNumericValue).toList();
  }
}
