package dev.mailrun.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.server.backup.format.BackupMessage;
import dev.mailrun.server.backup.format.BackupStatus;
import dev.mailrun.server.objectstore.DirectoryStore;
import dev.mailrun.transport.ManualEventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupCoordinatorTest {
  @Test
  void statusOmitsAnUnlistedBackupBeforeTheNextAttemptEnds(@TempDir Path directory) {
    var loop = new ManualEventLoop();
    var repository = new BackupRepository(new DirectoryStore(directory, 0));
    List<BackupMessage> messages = new ArrayList<>();
    var coordinator =
        new BackupCoordinator(
            new BackupEnvironment(BackupSettings.DEFAULT, repository, loop, loop),
            new SplittableRandom(1),
            (_, message) -> messages.add(message));

    coordinator.poll(
        ClusterMap.newBuilder().setClusterId("a").addNodes(NodeInfo.newBuilder().setId(1)).build(),
        BackupStatus.newBuilder().setRestorableTime(1_000).build());
    loop.advance(1);

    assertThat(messages)
        .filteredOn(BackupMessage::hasStatus)
        .extracting(message -> message.getStatus().getRestorableTime())
        .containsExactly(0L);
  }
}
