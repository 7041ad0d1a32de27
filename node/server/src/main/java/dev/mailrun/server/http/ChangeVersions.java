package dev.mailrun.server.http;

import dev.mailrun.protocol.NamedNumber;

/** Parses parameters of the form {@code CHANGE:VERSION}. */
final class ChangeVersions {
  private ChangeVersions() {}

  static NamedNumber parseVersion(String text, String parameter, int minVersion) {
    int colonIndex = text.lastIndexOf(':');
    String digits = text.substring(colonIndex + 1);
    if (colonIndex < 0
        || !digits.matches("0|[1-9][0-9]{0,8}")
        || Integer.parseInt(digits) < minVersion) {
      throw Problem.invalidArgument(
          parameter + " must be CHANGE:VERSION, with a version of at least " + minVersion);
    }
    return NamedNumber.newBuilder()
        .setName(Utf8.checkName(text.substring(0, colonIndex), parameter))
        .setNumber(Integer.parseInt(digits))
        .build();
  }
}
