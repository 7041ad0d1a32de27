package dev.mailrun.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.server.objectstore.S3Store;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A MinIO process on the loopback interface, with one bucket. */
final class S3Server implements AutoCloseable {
  static final String ACCESS_KEY_ID = "test-access-key-id";
  static final String SECRET_ACCESS_KEY = "test/secret+access-key";
  static final String BUCKET = "backups";

  private static final String REGION = "us-east-1";

  private final Path directory;
  private final URI endpoint;
  private final ChildProcess process;

  /** Skips the calling test if MinIO is not installed, unless the variable CI is "true". */
  S3Server(Path directory) throws Exception {
    Optional<File> program = Browser.findProgram("minio");
    String message = "The S3 tests need minio on the PATH (conda-forge: minio-server)";
    if (program.isEmpty() && "true".equals(System.getenv("CI"))) {
      throw new AssertionError(message);
    }
    assumeTrue(program.isPresent(), message);
    this.directory = Files.createDirectories(directory);
    String address = "127.0.0.1:" + TestPorts.findFreePorts(1);
    endpoint = URI.create("http://" + address);
    process =
        new ChildProcess(
            "minio",
            List.of(
                "env",
                "MINIO_ROOT_USER=" + ACCESS_KEY_ID,
                "MINIO_ROOT_PASSWORD=" + SECRET_ACCESS_KEY,
                "MINIO_UPDATE=off",
                "MINIO_BROWSER=off",
                program.orElseThrow().toString(),
                "server",
                "--quiet",
                "--certs-dir=" + directory.resolve("certificates"),
                "--address=" + address,
                directory.resolve("data").toString()),
            directory.resolve("minio.log"));
    try {
      TestCluster.waitUntil("the bucket is created", this::createBucket);
    } catch (Exception | AssertionError e) {
      close();
      throw e;
    }
  }

  private boolean createBucket() {
    Client client =
        Client.s3()
            .region(REGION)
            .accessKey(ACCESS_KEY_ID)
            .secretKey(SECRET_ACCESS_KEY)
            .baseUrlFactory((_, _) -> endpoint.toString())
            .retryMaxAttempts(1)
            .build();
    try {
      return client.path(BUCKET).method(HttpMethod.PUT).response().isOk();
    } catch (RuntimeException e) {
      return false;
    }
  }

  ChildProcess getProcess() {
    return process;
  }

  S3Store createStore(String prefix) {
    return createStore(BUCKET, prefix, SECRET_ACCESS_KEY, TestCluster.TIMEOUT);
  }

  S3Store createStore(String bucket, String prefix, String secretKey, Duration timeout) {
    return new S3Store(
        new S3Store.Settings(endpoint, REGION, bucket, prefix, ACCESS_KEY_ID, secretKey, timeout));
  }

  URI getEndpoint() {
    return endpoint;
  }

  Path writeCredentials(Path file) throws IOException {
    return Files.writeString(
        file, "access-key-id = " + ACCESS_KEY_ID + "\nsecret-access-key = " + SECRET_ACCESS_KEY);
  }

  /** Returns the options of a node that backs up to {@code prefix}. */
  List<String> createNodeOptions(String prefix) throws IOException {
    Path credentials = writeCredentials(directory.resolve("credentials"));
    return List.of(
        "--backup-location=s3://" + BUCKET + "/" + prefix,
        "--backup-s3-endpoint=" + endpoint,
        "--backup-s3-credentials=" + credentials);
  }

  @Override
  public void close() {
    try {
      process.kill();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
