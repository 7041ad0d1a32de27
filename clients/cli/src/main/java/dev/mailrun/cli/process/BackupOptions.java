package dev.mailrun.cli.process;

import dev.mailrun.cli.common.Units;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.objectstore.DirectoryStore;
import dev.mailrun.server.objectstore.ObjectStore;
import dev.mailrun.server.objectstore.S3Store;
import dev.mailrun.server.security.SettingsFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of continuous backups. Credentials are only in a file, so no output has them. */
final class BackupOptions {
  private static final Pattern S3_LOCATION =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{2,62})((?:/[\\w-][\\w.-]*){0,16})/?");
  private static final Pattern S3_ENDPOINT =
      Pattern.compile("https?://([a-z0-9-]+(\\.[a-z0-9-]+)*|\\[[0-9a-f:]+])(:\\d{1,5})?/?");
  private static final Pattern DEFAULT_PORT =
      Pattern.compile("(http://.*):80/?|(https://.*):443/?");
  private static final Duration S3_TIMEOUT = Duration.ofSeconds(10);
  private static final String KEY_ID = "access-key-id";
  private static final String SECRET_KEY = "secret-access-key";

  @Option(
      names = "--backup-location",
      paramLabel = "DIR|s3://BUCKET/PREFIX",
      description = "Back up continuously to this location, which all nodes share.")
  private @Nullable String location;

  @Option(
      names = "--backup-interval",
      paramLabel = "DURATION",
      description = "The time between two backups.")
  private Duration interval = BackupSettings.DEFAULT.interval();

  @Option(
      names = "--backup-retention",
      paramLabel = "DURATION",
      description = "How long a backup can be restored. The newest is always kept.")
  private Duration retention = BackupSettings.DEFAULT.retention();

  @Option(
      names = "--backup-rate",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The most that this node backs up in a second.")
  private long bytesPerSecond = BackupSettings.DEFAULT.bytesPerSecond();

  @Option(
      names = "--backup-s3-endpoint",
      paramLabel = "URL",
      description = "The server of an s3:// location, such as https://s3.example.com.")
  private @Nullable String endpoint;

  @Option(names = "--backup-s3-region", paramLabel = "NAME", description = "The bucket's region.")
  private String region = "us-east-1";

  @Option(
      names = "--backup-s3-credentials",
      paramLabel = "FILE",
      description = "Has the lines 'access-key-id = ...' and 'secret-access-key = ...'.")
  private @Nullable Path credentialsFile;

  BackupSettings createSettings() {
    if (interval.toSeconds() < 1 || interval.toDays() >= 1) {
      throw new IllegalArgumentException("--backup-interval must be at least 1s and below 1d");
    }
    if (bytesPerSecond < 1 << 20) {
      throw new IllegalArgumentException("--backup-rate must be at least 1MiB");
    }
    return new BackupSettings(interval, retention, bytesPerSecond, BackupSettings.Limits.DEFAULT);
  }

  /** Returns null unless the location is a directory. */
  @Nullable Path getDirectory() {
    return location == null || location.contains("://") ? null : Path.of(location);
  }

  /** Returns null without a location. It contacts no server. */
  @Nullable ObjectStore createStore(long minFreeDiskBytes) throws IOException {
    Path directory = getDirectory();
    if (location != null && directory == null) {
      return new S3Store(createS3Settings(location));
    }
    if (endpoint != null || credentialsFile != null) {
      throw new IllegalArgumentException(
          "--backup-s3-endpoint and --backup-s3-credentials need an s3:// --backup-location");
    }
    // Backups to the node's own disk fail before the node refuses sends.
    return directory == null ? null : new DirectoryStore(directory, 2 * minFreeDiskBytes);
  }

  private S3Store.Settings createS3Settings(String url) throws IOException {
    Matcher matcher = S3_LOCATION.matcher(url);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--backup-location must be a directory or s3://BUCKET/PREFIX, with letters, digits and"
              + " '-', '_', '.' and '/' in the prefix");
    }
    if (endpoint == null || credentialsFile == null) {
      throw new IllegalArgumentException(
          "An s3:// --backup-location needs --backup-s3-endpoint and --backup-s3-credentials");
    }
    if (!S3_ENDPOINT.matcher(endpoint).matches()) {
      throw new IllegalArgumentException(
          "--backup-s3-endpoint must be http(s)://HOST[:PORT] in lower case, without a user or path");
    }
    Map<String, String> credentials = readCredentials(credentialsFile);
    return new S3Store.Settings(
        // The signature covers the Host header, from which the JDK omits a default port.
        URI.create(
            DEFAULT_PORT.matcher(endpoint).matches()
                ? endpoint.replaceFirst(":\\d+/?$", "")
                : endpoint),
        region,
        matcher.group(1),
        matcher.group(2).isEmpty() ? "" : matcher.group(2).substring(1) + "/",
        credentials.getOrDefault(KEY_ID, ""),
        credentials.getOrDefault(SECRET_KEY, ""),
        S3_TIMEOUT);
  }

  private static Map<String, String> readCredentials(Path file) throws IOException {
    Map<String, String> values = new HashMap<>();
    for (SettingsFile.Entry entry : SettingsFile.read(file)) {
      // The JDK would quote any other character of a header in its exception.
      if (!entry.value().matches("[!-~]+")) {
        throw entry.createError("the value must be printable ASCII without spaces");
      }
      values.put(entry.name(), entry.value());
    }
    if (!values.keySet().equals(Set.of(KEY_ID, SECRET_KEY))) {
      throw new IllegalArgumentException(
          file + " must have exactly the settings " + KEY_ID + " and " + SECRET_KEY);
    }
    return values;
  }
}
