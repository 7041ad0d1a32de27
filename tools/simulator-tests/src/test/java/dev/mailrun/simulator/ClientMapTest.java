package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientMapTest {
  @Test
  void mapOfAClientLacksTheRandomSecret() {
    Simulation simulation = Simulation.start(Scenario.REBOOTS, 31, null);
    List<ClusterMap> sentMaps = new ArrayList<>();
    simulation
        .cluster
        .getNetwork()
        .addFrameListener(
            frame -> {
              if (frame instanceof NodeFrame sent && sent.hasClusterMap()) {
                sentMaps.add(sent.getClusterMap());
              }
            });

    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::start);
    simulation.scheduler.runFor(Duration.ofSeconds(2));

    ClusterMap nodeMap = simulation.cluster.getNodes().getFirst().getMember().getMap();
    assertThat(nodeMap.getSettings().getRandomSecret()).isNotEmpty();
    assertThat(sentMaps)
        .isNotEmpty()
        .allMatch(map -> map.getSettings().getRandomSecret().isEmpty());
  }
}
