package dev.mailrun.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads text that a user saved: UTF-8, with or without a byte order mark. */
public final class TextFiles {
  private TextFiles() {}

  public static String readText(Path file) throws IOException {
    return decodeText(Files.readAllBytes(file), file.toString());
  }

  /** Returns the token in {@code tokenFile}, or else in MAILRUN_TOKEN, or an empty string. */
  public static String readAccessToken(@Nullable Path tokenFile) throws IOException {
    String text =
        tokenFile != null ? readText(tokenFile) : System.getenv().getOrDefault("MAILRUN_TOKEN", "");
    String token = text.strip();
    if (!token.matches("[!-~]*")) {
      throw new IllegalArgumentException(
          (tokenFile != null ? tokenFile : "MAILRUN_TOKEN") + " must hold exactly one token");
    }
    return token;
  }

  /** Throws an {@link IllegalArgumentException} that names {@code source} for other encodings. */
  public static String decodeText(byte[] bytes, String source) {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .toString()
          .replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(source + " is not UTF-8 text", e);
    }
  }
}
