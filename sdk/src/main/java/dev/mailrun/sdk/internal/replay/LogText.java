package dev.mailrun.sdk.internal.replay;

/** Keeps text from outside on one line of a log. */
public final class LogText {
  private LogText() {}

  /** Replaces each control character of {@code text} with its Unicode escape. */
  public static String escape(String text) {
    var escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)) {
        escaped.append("\\u%04x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }
}
