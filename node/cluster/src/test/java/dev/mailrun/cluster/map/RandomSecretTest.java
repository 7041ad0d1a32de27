package dev.mailrun.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RandomSecretTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void upgradeToVersion5AddsOneSecret() {
    ClusterMap earlier = ClusterMap.newBuilder().setStateMachineVersion(4).build();
    assertThat(SettingsEdits.initializeRandomSecret(earlier, random)).isEqualTo(earlier);

    ClusterMap upgraded =
        SettingsEdits.initializeRandomSecret(
            earlier.toBuilder().setStateMachineVersion(5).build(), random);

    assertThat(upgraded.getSettings().getRandomSecret()).hasSize(16);
    assertThat(upgraded.getSettings().getRevision()).isOne();
    assertThat(SettingsEdits.initializeRandomSecret(upgraded, random)).isEqualTo(upgraded);
  }
}
