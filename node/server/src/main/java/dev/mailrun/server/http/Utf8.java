package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;

/**
 * Strict decoding of request text. Replacing invalid input would give two different IDs the same
 * value, so it is refused. Netty presents the request line and headers with one char for each byte.
 */
final class Utf8 {
  private Utf8() {}

  /** Decodes {@code length} bytes; {@code subject} names them in the error. */
  static String decode(byte[] bytes, int length, String subject) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length)).toString();
    } catch (CharacterCodingException e) {
      throw Problem.invalidArgument(subject + " is not valid UTF-8");
    }
  }

  static String decodeHeader(String octets, String subject) {
    return isAscii(octets) ? octets : decode(octets.getBytes(ISO_8859_1), octets.length(), subject);
  }

  /** Decodes the percent-encoding of one URL component. A plus sign stays a plus sign. */
  static String decodePercent(String octets) {
    if (octets.indexOf('%') < 0 && isAscii(octets)) {
      return octets;
    }
    byte[] bytes = new byte[octets.length()];
    int length = 0;
    int index = 0;
    while (index < octets.length()) {
      char octet = octets.charAt(index++);
      if (octet != '%') {
        bytes[length++] = (byte) octet;
      } else if (index + 1 < octets.length()
          && HexFormat.isHexDigit(octets.charAt(index))
          && HexFormat.isHexDigit(octets.charAt(index + 1))) {
        bytes[length++] = (byte) HexFormat.fromHexDigits(octets, index, index + 2);
        index += 2;
      } else {
        throw Problem.invalidArgument(
            "The URL has a % without two hexadecimal digits; write a literal % as %25");
      }
    }
    return decode(bytes, length, "The URL");
  }

  /** Returns {@code name} if it is a valid ID or name; {@code subject} names it in the error. */
  static String checkName(String name, String subject) {
    int byteCount;
    try {
      byteCount =
          isAscii(name)
              ? name.length()
              : UTF_8.newEncoder().encode(CharBuffer.wrap(name)).remaining();
    } catch (CharacterCodingException e) {
      throw Problem.invalidArgument(subject + " contains an unpaired surrogate");
    }
    if (byteCount == 0 || byteCount > Limits.MAX_NAME_BYTES) {
      throw Problem.invalidArgument(
          subject + " has " + byteCount + " bytes; it must have 1 to " + Limits.MAX_NAME_BYTES);
    }
    return name;
  }

  private static boolean isAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= 0x80) {
        return false;
      }
    }
    return true;
  }
}
