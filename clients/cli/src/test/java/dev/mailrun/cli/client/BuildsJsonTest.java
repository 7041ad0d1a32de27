package dev.mailrun.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.SourceBuild;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BuildsJsonTest {
  @Test
  void earlierBackupCountsTheBuildOfTheNewestOne() {
    assertThat(BuildsJson.mergeBuilds(createManifest("old"), createManifest("new")))
        .map(SourceBuild::getBuildId)
        .containsExactly("new", "old");
    assertThat(BuildsJson.mergeBuilds(createManifest("old"), createManifest("old"))).hasSize(1);
  }

  private static ObjectNode createManifest(String buildId) {
    ObjectNode manifest = ApiClient.createObject();
    BuildsJson.writeBuilds(
        manifest,
        List.of(SourceBuild.newBuilder().setWorkflow("order").setBuildId(buildId).build()));
    return manifest;
  }
}
