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
  private static final int SERVING_NODE_COUNT = 5;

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
          123,    4,        '',      124,     PROMOTE_LEARNER 4 for 3
          123,    4,        '',      1234,    PROMOTE_LEARNER 4
          12,     4,        '',      14,      PROMOTE_LEARNER 4
          1234,   '',       '',      124,     REMOVE_MEMBER 3
          1234,   '',       '',      423,     none
          123,    4,        4,       125,     REMOVE_MEMBER 4
          1234,   '',       24,      124,     none
          1234,   '',       2,       124,     none
          12345,  '',       3,       145,     REMOVE_TWO_VOTERS 2 for 3
          1,      2,        2,       123,     ADD_LEARNER 3
          1,      2,        '',      123,     ADD_LEARNER 3
          1,      23,       3,       123,     none
          1,      23,       3,       124,     REMOVE_MEMBER 3
          1,      23,       '',      123,     PROMOTE_TWO_LEARNERS 2 for 3
          1,      2345,     24,      12345,   PROMOTE_TWO_LEARNERS 3 for 5
          1,      2,        '',      12,      PROMOTE_LEARNER 2
          1234,   5,        '',      12345,   PROMOTE_LEARNER 5
          12345,  67,       7,       1234567, none
          """)
  void choosesTheNextSafeStep(
      String voters, String learners, String lagging, String desired, String expected) {
    assertThat(chooseStep(voters, learners, "", lagging, desired)).isEqualTo(expected);
  }

  /** Node 4 is replacing node 3, among voters 1 to 4. */
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          lagging, desired, expected
          '',      124,     REMOVE_MEMBER 3
          '',      123,     REMOVE_MEMBER 4
          34,      124,     REMOVE_MEMBER 3
          34,      125,     REMOVE_MEMBER 3
          4,       125,     REMOVE_MEMBER 4
          2,       145,     PROMOTE_LEARNER 3
          '',      134,     PROMOTE_LEARNER 3
          34,      1234,    none
          """)
  void jointConfigurationEndsWithoutLosingItsQuorum(
      String lagging, String desired, String expected) {
    assertThat(chooseStep("1234", "", "34", lagging, desired)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          voters, learners, joint, lagging, desired, expected
          123,    45,       '',    5,       12345,   none
          123,    45,       '',    '',      12345,   PROMOTE_TWO_LEARNERS 4 for 5
          12345,  '',       45,    24,      12345,   PROMOTE_LEARNER 4
          12345,  '',       45,    5,       12346,   PROMOTE_LEARNER 4
          12345,  '',       '',    '',      123,     REMOVE_TWO_VOTERS 4 for 5
          12345,  '',       45,    24,      123,     REMOVE_TWO_VOTERS 4 for 5
          12345,  '',       45,    2,       136,     PROMOTE_LEARNER 4
          12345,  '',       '',    '',      234,     none
          12345,  '',       '',    2,       123,     none
          """)
  void resizeNeverHasFourVoters(
      String voters,
      String learners,
      String joint,
      String lagging,
      String desired,
      String expected) {
    assertThat(chooseStep(voters, learners, joint, lagging, desired)).isEqualTo(expected);
  }

  private static String chooseStep(
      String voters, String learners, String jointVoters, String lagging, String desired) {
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
            parseIds(jointVoters),
            !jointVoters.isEmpty() && voters.length() % 2 == 1,
            1,
            false,
            1,
            1,
            1,
            false,
            0,
            followers);

    return Reconfiguration.chooseNext(leader, LEADER_ID, parseIds(desired), SERVING_NODE_COUNT)
        .map(
            next ->
                next.action()
                    + " "
                    + next.nodeId()
                    + (next.otherId() == 0 ? "" : " for " + next.otherId()))
        .orElse("none");
  }

  private static List<Integer> parseIds(String digits) {
    return digits.chars().mapToObj(Character::getNumericValue).toList();
  }
}
