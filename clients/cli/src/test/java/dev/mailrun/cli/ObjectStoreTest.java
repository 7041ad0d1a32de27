package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mailrun.server.objectstore.DirectoryStore;
import dev.mailrun.server.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract of an object store, on a directory and on a real S3 server. */
final class ObjectStoreTest {
  @TempDir private Path directory;

  @Test
  void directoryKeepsTheContract() throws IOException {
    checkContract(new DirectoryStore(directory, 0), 30);
  }

  @Test
  void missingMountIsNeitherCreatedNorTakenForAnEmptyLocation() {
    var store = new DirectoryStore(directory.resolve("unmounted"), 0);

    assertThatIOException().isThrownBy(() -> store.putObject("a/b", new byte[1]));
    assertThatIOException().isThrownBy(() -> store.getObject("a/b"));
    assertThatIOException().isThrownBy(() -> store.listObjects("a", 1));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void directoryLeavesItsReserve() {
    var store = new DirectoryStore(directory, directory.toFile().getTotalSpace());

    assertThatIOException()
        .isThrownBy(() -> store.putObject("a/b", new byte[1]))
        .withMessageContaining("MiB free");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void bucketKeepsTheContractAndReportsItsFailures() throws Exception {
    try (var server = new S3Server(directory)) {
      // More than one page of a listing.
      checkContract(server.createStore("first/second/"), ObjectStore.MAX_BATCH_SIZE + 5);

      Duration timeout = TestCluster.TIMEOUT;
      ObjectStore wrongKey = server.createStore(S3Server.BUCKET, "", "wrong-secret", timeout);
      assertThatIOException()
          .isThrownBy(() -> wrongKey.putObject("a", new byte[1]))
          .withMessage("PUT a failed at s3://backups/: status 403 SignatureDoesNotMatch");
      ObjectStore noBucket = server.createStore("absent", "", S3Server.SECRET_ACCESS_KEY, timeout);
      assertThatIOException()
          .isThrownBy(() -> noBucket.getObject("a"))
          .withMessageContaining("NoSuchBucket");

      ObjectStore store =
          server.createStore(
              S3Server.BUCKET, "", S3Server.SECRET_ACCESS_KEY, Duration.ofMillis(200));
      TestCluster.pause(server.getProcess());
      // The body exceeds the buffers of the sockets, so the upload itself stalls.
      assertThatIOException()
          .isThrownBy(() -> store.putObject("a", new byte[16 << 20]))
          .withMessageContaining("no answer within 200 ms");
      server.getProcess().kill();
      assertThatIOException().isThrownBy(() -> store.listObjects("a", 1));
    }
  }

  private static void checkContract(ObjectStore store, int objectCount) throws IOException {
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    store.putObject("data-2/large", content);
    List<String> names =
        IntStream.range(0, objectCount)
            .mapToObj(index -> "data/%04d/%04d".formatted(index / 10, index))
            .toList();
    for (String name : names.reversed()) {
      store.putObject(name, new byte[1]);
    }

    assertThat(store.getObject("data-2/large")).isEqualTo(content);
    assertThat(store.getObject("data/absent")).isNull();
    assertThat(store.listObjects("absent", 10)).isEmpty();
    assertThat(store.listObjects("data", Integer.MAX_VALUE)).isEqualTo(names);
    assertThat(store.listObjects("data", 13)).isEqualTo(names.subList(0, 13));

    store.deleteObjects(names.subList(0, objectCount - 5));
    store.deleteObjects(List.of(names.getFirst()));
    store.deleteObjects(List.of());
    assertThat(store.listObjects("data", 10))
        .isEqualTo(names.subList(objectCount - 5, objectCount));
  }
}
