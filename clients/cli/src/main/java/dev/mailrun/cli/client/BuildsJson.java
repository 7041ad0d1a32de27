package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.protocol.SourceBuild;
import java.util.List;
import java.util.stream.Stream;

/** The field {@code builds} of a backup session and of a manifest. */
final class BuildsJson {
  private BuildsJson() {}

  static Stream<SourceBuild> readBuilds(JsonNode parent) {
    return parent.path("builds").valueStream().map(BuildsJson::readBuild);
  }

  /** Returns each build of either manifest once, whichever of them ran last. */
  static List<SourceBuild> mergeBuilds(JsonNode first, JsonNode second) {
    return LastBuilds.selectLast(
        Stream.concat(readBuilds(first), readBuilds(second))
            .map(build -> build.toBuilder().clearDeactivatedAt().build()));
  }

  private static SourceBuild readBuild(JsonNode json) {
    SourceBuild.Builder build =
        SourceBuild.newBuilder()
            .setWorkflow(json.path("workflow").asText())
            .setBuildId(json.path("buildId").asText())
            .setDeactivatedAt(json.path("deactivatedAt").asLong());
    json.path("versions")
        .forEachEntry((changeId, version) -> build.putVersions(changeId, version.asInt()));
    return build.build();
  }

  static void writeBuilds(ObjectNode parent, List<SourceBuild> builds) {
    ArrayNode array = parent.putArray("builds");
    for (SourceBuild build : builds) {
      ObjectNode versions =
          array
              .addObject()
              .put("workflow", build.getWorkflow())
              .put("buildId", build.getBuildId())
              .putObject("versions");
      build.getVersionsMap().forEach(versions::put);
    }
  }
}
