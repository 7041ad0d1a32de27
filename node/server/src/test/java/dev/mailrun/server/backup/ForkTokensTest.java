package dev.mailrun.server.backup;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.server.backup.format.Manifest;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ForkTokensTest {
  @Test
  void otherForkIsRefusedEvenAfterTheOwnerHasReplacedItsNodes() throws IOException {
    Manifest manifest = Manifest.getDefaultInstance();
    for (ClusterMap map : new ClusterMap[] {createMap(1, 0), createMap(1, 7), createMap(2, 0)}) {
      ForkTokens.checkOwner(manifest, map);
      manifest =
          Manifest.newBuilder().putAllForkTokens(ForkTokens.mergeTokens(manifest, map)).build();
    }
    Manifest newest = manifest;

    for (long token : new long[] {0, 8}) {
      assertThatIOException()
          .isThrownBy(() -> ForkTokens.checkOwner(newest, createMap(1, token)))
          .withMessageContaining("another fork with the cluster ID fork-a");
    }
  }

  @Test
  void otherForkIsRefusedEvenIfItsNodeIdsDiffer() {
    Manifest manifest = Manifest.newBuilder().putForkTokens(1, 7).build();

    assertThatIOException()
        .isThrownBy(() -> ForkTokens.checkOwner(manifest, createMap(4, 8)))
        .withMessageContaining("another fork with the cluster ID fork-a");
  }

  @Test
  void onlyTheOwnerIsAcceptedAfterBothForksHaveReplacedTheirNodes() throws IOException {
    Manifest manifest = Manifest.newBuilder().setForkId(5).putForkTokens(1, 7).build();
    ClusterMap.Builder replaced = createMap(4, 0).toBuilder();

    ForkTokens.checkOwner(manifest, replaced.setForkId(5).build());
    for (long forkId : new long[] {0, 6}) {
      assertThatIOException()
          .isThrownBy(() -> ForkTokens.checkOwner(manifest, replaced.setForkId(forkId).build()))
          .withMessageContaining("another fork with the cluster ID fork-a");
    }
  }

  @Test
  void ownerThatHasLostItsForkIdIsKnownByItsToken() {
    Manifest manifest = Manifest.newBuilder().setForkId(5).putForkTokens(1, 7).build();
    ClusterMap map = createMap(1, 7).toBuilder().setForkId(6).build();

    assertThatNoException().isThrownBy(() -> ForkTokens.checkOwner(manifest, map));
  }

  private static ClusterMap createMap(int nodeId, long token) {
    return ClusterMap.newBuilder()
        .setClusterId("fork-a")
        .addNodes(NodeInfo.newBuilder().setId(nodeId).setForkToken(token))
        .build();
  }
}
