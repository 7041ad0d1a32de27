package dev.mailrun.protocol;

/**
 * Keeps users' text from moving a terminal's cursor, forging a log line or reordering characters.
 */
public final class PrintableText {
  private PrintableText() {}

  /** Replaces control characters, line separators and bidirectional controls by escapes. */
  public static String escape(String text) {
    var escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)
          || (character >= 0x2028 && character <= 0x202e)
          || (character >= 0x2066 && character <= 0x2069)) {
        escaped.append("\\u%04x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  /** Shortens {@code text} to {@code maxLength} characters and an ellipsis, if it is longer. */
  public static String truncate(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    boolean splitsPair = Character.isHighSurrogate(text.charAt(maxLength - 1));
    return text.substring(0, splitsPair ? maxLength - 1 : maxLength) + "...";
  }
}
