package dev.mailrun.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDomainsTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          nodes of 0.3.0            | a/0 a/0 b/0                 | a a b
          one machine models three  | a/1 a/1 b/1 c/1             | a a b c
          containers and aliases    | b/1 a/1 c/2 d/2             | a a c c
          letter case and localhost | DB/0 db/0 localhost/0       | db db 127.0.0.1
          IPv6                      | [fd::1]/0 [fd::2]/0 [::1]/0 | [fd::1] [fd::2] 127.0.0.1
          upgrade in progress       | a/0 a/1 b/1 c/2             | a a a c
          upgrade on one machine    | a/1 b/1 c/0                 | a b c
          node down since a reboot  | a/3 b/3 a/1/dead c/2        | a a a c
          host IDs divide a machine | a/1/x a/1/y a/1/z           | x y z
          host IDs join two kernels | a/1/x b/2/x c/3/y           | x x y
          one host ID               | a/1/x b/1/x                 | x x
          some have their host ID   | a/1/x b/1 c/2               | x x c
          """)
  void identifiesHosts(String description, String nodeList, String expectedHosts) {
    List<NodeInfo> nodes = parseNodes(nodeList);

    assertThat(nodes.stream().map(new FailureDomains(nodes)::getHost))
        .as(description)
        .containsExactly(expectedHosts.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a/1 b/2 c/3         | 123   | ''  | {}
          a/1 a/1 a/1         | 123   | ''  | {}
          a/1 a/1 b/2         | 123   | ''  | {a=1}
          a/1 a/1 b/1         | 123   | ''  | {a=1}
          a/1 b/2             | 12    | ''  | {a=1, b=1}
          a/1 a/1 b/2 b/2 c/3 | 12345 | ''  | {}
          a/1 a/1 b/2 b/2     | 123   | 234 | {a=1, b=1}
          """)
  void findsCriticalHosts(String nodeList, String replicaIds, String targetIds, String expected) {
    PartitionInfo.Builder group = PartitionInfo.newBuilder();
    replicaIds.chars().map(Character::getNumericValue).forEach(group::addReplicaNodeIds);
    targetIds.chars().map(Character::getNumericValue).forEach(group::addTargetNodeIds);
    var domains = new FailureDomains(parseNodes(nodeList));

    assertThat(domains.countGroupsByCriticalHost(List.of(group.build()))).hasToString(expected);
  }

  /** Each node has the form ADDRESS/BOOT_ID, optionally followed by /HOST_ID or /dead. */
  private static List<NodeInfo> parseNodes(String nodeList) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (String text : nodeList.split(" ", -1)) {
      String[] fields = text.split("/", -1);
      NodeInfo.Builder node =
          NodeInfo.newBuilder()
              .setId(nodes.size() + 1)
              .setPeerAddress(fields[0] + ":" + (7422 + 10 * nodes.size()))
              .setBootId(Long.parseLong(fields[1]));
      if (text.endsWith("/dead")) {
        node.setState(NodeState.NODE_STATE_DEAD);
      } else if (fields.length > 2) {
        node.setHostId(fields[2]);
      }
      nodes.add(node.build());
    }
    return nodes;
  }
}
