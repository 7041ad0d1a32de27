package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both kinds of backup carry the secret of random values, which nothing else shows. */
final class RestoredSecretTest {
  @Test
  void restoredRunAndItsChildDrawTheSameValues(@TempDir Path directory) throws Exception {
    String file = directory.resolve("backup.zip").toString();
    String location = "--backup-location=" + Files.createDirectory(directory.resolve("backups"));
    String expected;
    String backupTime;
    try (var source =
        TestCluster.start(directory.resolve("source"), 1, 0, location, "--backup-interval=1s")) {
      assertThat(source.runCommand("start", "run", "parent").exitCode()).isZero();
      TestInstallation.Result backup = source.runCommand("backup", file, "--json");
      assertThat(backup.exitCode()).as(backup.toString()).isZero();
      long fileTime = backup.json().required("windowEnd").asLong();
      TestCluster.waitUntil(
          "a continuous backup has the run",
          () ->
              listBackups(source).stream()
                  .anyMatch(stored -> stored.required("windowStart").asLong() > fileTime));
      JsonNode stored = listBackups(source).getLast();
      backupTime = Instant.ofEpochMilli(stored.required("windowEnd").asLong()).toString();
      expected = completeRun(source);

      String secret =
          source
              .getHttp(0)
              .get("/v1/stored-backups/" + stored.required("backupId").asText())
              .json()
              .required("randomSecret")
              .asText();
      assertThat(backup.output() + source.getHttp(0).get("/v1/cluster").text())
          .doesNotContain(secret);
      assertThat(Files.readString(source.getNode(0).getLogFile())).doesNotContain("random_secret");
    }

    for (String selection : List.of(file, "--at=" + backupTime)) {
      Path targetDirectory = directory.resolve(selection.equals(file) ? "from-file" : "from-time");
      String[] options = selection.equals(file) ? new String[0] : new String[] {location};
      try (var target = TestCluster.start(targetDirectory, 1, 0, options)) {
        TestInstallation.Result restore = target.runCommand("restore", selection, "--json");

        assertThat(restore.exitCode()).as(restore.toString()).isZero();
        assertThat(restore.output()).doesNotContain("randomSecret");
        assertThat(completeRun(target)).as(selection).isEqualTo(expected);
      }
    }
  }

  private static List<JsonNode> listBackups(TestCluster cluster) throws IOException {
    return cluster.runCommand("backups", "--json").json().path("backups").valueStream().toList();
  }

  private static String completeRun(TestCluster cluster) throws Exception {
    var connection = ConnectionOptions.of(cluster.getClientAddresses());
    try (var client =
            MailrunClient.builder(connection).requestTimeout(TestCluster.TIMEOUT).build();
        Worker _ =
            Worker.builder(connection)
                .register(
                    WorkflowDefinition.of("parent", Void.class, RestoredSecretTest::runParent))
                .register(WorkflowDefinition.of("child", Void.class, RestoredSecretTest::runChild))
                .start()) {
      return client.awaitResult("run", String.class, TestCluster.TIMEOUT);
    }
  }

  private static String runParent(WorkflowContext context, Void unused) {
    return context
        .startChild("child-" + context.randomUuid(), "child", null, String.class)
        .awaitResult();
  }

  private static String runChild(WorkflowContext context, Void unused) {
    return context.randomUuid()
        + " "
        + context.step("charge", String.class, step -> step.idempotencyKey());
  }
}
