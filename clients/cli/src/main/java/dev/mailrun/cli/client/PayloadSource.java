package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.mailrun.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads a payload from an argument, a file or the standard input. */
final class PayloadSource {
  private PayloadSource() {}

  /** Returns the JSON value null if neither {@code text} nor {@code file} is given. */
  static byte[] readPayload(@Nullable String text, @Nullable Path file) throws IOException {
    if (file == null) {
      return (text == null ? "null" : text).getBytes(UTF_8);
    }
    if (text != null) {
      throw new IllegalArgumentException("Give either a value or --file, not both");
    }
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] payload = input.readNBytes(Limits.MAX_PAYLOAD_BYTES + 1);
      if (payload.length > Limits.MAX_PAYLOAD_BYTES) {
        throw new IllegalArgumentException(
            file + " exceeds the payload limit of " + Limits.MAX_PAYLOAD_BYTES + " bytes");
      }
      return payload;
    }
  }

  /** Refuses a typing error now, before it is stored for good; {@code hint} ends the message. */
  static void checkJson(byte[] payload, String subject, String hint) throws IOException {
    try {
      if (ApiClient.parseJson(payload).isMissingNode()) {
        throw new IllegalArgumentException(subject + " is empty, which is not JSON" + hint);
      }
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          subject + " is not valid JSON: " + e.getOriginalMessage() + hint, e);
    }
  }
}
