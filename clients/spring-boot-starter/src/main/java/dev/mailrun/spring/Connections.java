package dev.mailrun.spring;

import dev.mailrun.protocol.TextFiles;
import dev.mailrun.sdk.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.source.InvalidConfigurationPropertyValueException;
import org.springframework.boot.context.properties.source.MutuallyExclusiveConfigurationPropertiesException;
import org.springframework.util.StringUtils;

/** Converts properties to {@link ConnectionOptions}, and reads the token files that they name. */
final class Connections {
  private Connections() {}

  static ConnectionOptions createOptions(MailrunProperties properties) {
    Path caFile = properties.caFile();
    if (caFile != null && !(Files.isRegularFile(caFile) && Files.isReadable(caFile))) {
      throw new InvalidConfigurationPropertyValueException(
          "mailrun.ca-file", caFile, caFile.toAbsolutePath() + " is not a readable file");
    }
    String token =
        readToken("mailrun.token", properties.token(), properties.tokenFile()).orElse("");
    try {
      return new ConnectionOptions(properties.addresses(), token, caFile);
    } catch (IllegalArgumentException e) {
      throw new InvalidConfigurationPropertyValueException(
          "mailrun.addresses", properties.addresses(), e.getMessage());
    }
  }

  /** Returns {@code shared} with the worker's own token, if it has one. */
  static ConnectionOptions createWorkerOptions(
      ConnectionOptions shared, MailrunProperties.WorkerProperties worker) {
    return readToken("mailrun.worker.token", worker.token(), worker.tokenFile())
        .map(shared::withAccessToken)
        .orElse(shared);
  }

  private static Optional<String> readToken(
      String propertyName, @Nullable String value, @Nullable Path file) {
    Optional<String> token = Optional.ofNullable(value).filter(StringUtils::hasText);
    String filePropertyName = propertyName + "-file";
    MutuallyExclusiveConfigurationPropertiesException.throwIfMultipleNonNullValuesIn(
        entries -> {
          entries.put(propertyName, token.orElse(null));
          entries.put(filePropertyName, file);
        });
    if (file == null) {
      return token;
    }
    String content;
    try {
      content = TextFiles.readText(file);
    } catch (IOException e) {
      throw new InvalidConfigurationPropertyValueException(
          filePropertyName, file, "Cannot read " + file.toAbsolutePath() + ": " + e);
    }
    if (content.isBlank()) {
      throw new InvalidConfigurationPropertyValueException(
          filePropertyName, file, file.toAbsolutePath() + " is empty");
    }
    return Optional.of(content);
  }
}
