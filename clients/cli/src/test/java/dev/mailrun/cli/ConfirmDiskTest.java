package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ConfirmDiskTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyVoterWithRestoredFilesServesOnceItIsConfirmed(boolean isRunning, @TempDir Path directory)
      throws Exception {
    String witnessOption = "--witness-dir=" + directory.resolve("witness");
    try (TestCluster cluster = TestCluster.start(directory, 1, 0, witnessOption);
        MailrunClient client =
            MailrunClient.builder(ConnectionOptions.of(cluster.getClientAddresses()))
                .requestTimeout(TestCluster.TIMEOUT)
                .build()) {
      client.start("order-1", "shipment", "");
      ChildProcess node = cluster.getNode(0);
      Path dataDirectory = cluster.getLayout().getDataDirectory(0);
      String[] confirmCommand = {"confirm-disk", "--data-dir=" + dataDirectory};

      node.kill();
      Files.setLastModifiedTime(dataDirectory.resolve("lock"), FileTime.fromMillis(0));
      node.restart();
      TestCluster.waitUntil(
          "the node warns of the copy",
          () -> Files.readString(node.getLogFile()).contains("run 'mailrun confirm-disk"));
      assertThat(cluster.runCommand("cluster", "status").output())
          .containsPattern("The data directory of \\S+ is a copy.*mailrun confirm-disk");
      if (!isRunning) {
        node.kill();
      }

      assertThat(TestCluster.runInProcess(confirmCommand).exitCode()).isZero();
      if (!isRunning) {
        node.restart();
      }
      cluster.waitUntilReady(0);
      assertThat(cluster.runCommand("describe", "order-1").output()).contains("shipment");
    }
  }
}
