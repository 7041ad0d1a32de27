package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.placement.InitialPlacement;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectorTest {
  /** Each letter is the host of a node. The first three nodes die. */
  @ParameterizedTest
  @CsvSource({"aaabbbccc, 3", "abcabcabc, 0", "aaaaaaaaa, 0"})
  void oneHostAmongSeveralIsNoMassFailure(String hosts, int expectedLostCount) {
    List<NodeInfo> nodes =
        IntStream.range(0, hosts.length())
            .mapToObj(
                index ->
                    NodeInfo.newBuilder()
                        .setName((index < 3 ? "dead" : "live") + index)
                        .setPeerAddress(hosts.charAt(index) + ":" + index)
                        .build())
            .toList();
    ClusterMap map = InitialPlacement.createMap("test", nodes, 3, 36);
    ClusterTimeouts timeouts = ClusterTimeouts.DEFAULT;
    var detector = new FailureDetector(timeouts, map);

    for (long tick = 0; tick < 2 * timeouts.countIntervals(timeouts.repairDelay()); tick++) {
      detector.tick(map);
      map.getNodesList().stream()
          .filter(node -> node.getName().startsWith("live"))
          .forEach(node -> detector.recordReport(node.getId()));
    }

    assertThat(detector.findLostNodeIds(map)).hasSize(expectedLostCount);
  }
}
