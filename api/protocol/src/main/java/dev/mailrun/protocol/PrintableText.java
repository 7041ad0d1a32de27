package dev.mailrun.protocol;

/**
 * Keeps users' text from moving a terminal's cursor, forging a log line or reordering characters.
 */
public final class PrintableText {
  private PrintableText() {}

  /** Replaces control characters, line separators and bidirectional controls by escapes. */
  public static String escape(String text) {
    int index = 0;
    while (index < text.length() && !needsEscape(text.charAt(index))) {
      index++;
    }
    if (index == text.length()) {
      return text;
    }
    var escaped = new StringBuilder(text.length()).append(text, 0, index);
    for (; index < text.length(); index++) {
      char character = text.charAt(index);
      if (needsEscape(character)) {
        escaped.append("\\u%04x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  private static boolean needsEscape(char character) {
    return Character.isISOControl(character)
        || (character >= 0x2028 && character <= 0x202e)
        || (character >= 0x2066 && character <= 0x2069);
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
