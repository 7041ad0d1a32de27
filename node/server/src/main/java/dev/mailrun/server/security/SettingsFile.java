package dev.mailrun.server.security;

import dev.mailrun.protocol.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads a UTF-8 file of {@code name = value} lines and {@code #} comment lines. Unlike {@link
 * java.util.Properties}, it has no escapes, which would corrupt secrets and paths, and it reports
 * repeated names and line numbers. Errors never quote a value, which can be a secret.
 */
public final class SettingsFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Text that was copied from a web page has these in place of spaces. */
  private static final String NO_BREAK_SPACE = "\u00A0";

  /** The quotes, assignments, comments, terminators and variables of other formats. */
  private static final Pattern FOREIGN_SYNTAX =
      Pattern.compile("^(['`\\p{Pi}\\p{Pf}\u201E]|[=>]\\s)|\\s(;|//)|;$|\\$\\{");

  /** One setting and its origin. */
  public record Entry(Path file, int lineNumber, String name, String value) {
    public IllegalArgumentException createError(String message) {
      return new IllegalArgumentException(file + ", line " + lineNumber + ": " + message);
    }
  }

  private SettingsFile() {}

  public static List<Entry> read(Path file) throws IOException {
    List<String> lines = TextFiles.readText(file).lines().toList();
    var entries = new ArrayList<Entry>();
    Set<String> names = new HashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      String line =
          lines.get(index).replace(BYTE_ORDER_MARK, "").replace(NO_BREAK_SPACE, " ").strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      int separator = line.indexOf('=');
      String name = line.substring(0, Math.max(separator, 0)).strip();
      String text = line.substring(separator + 1).strip();
      boolean quoted = text.matches("\"[^\"]*\"");
      var entry =
          new Entry(file, index + 1, name, quoted ? text.substring(1, text.length() - 1) : text);
      if (name.isEmpty()) {
        throw entry.createError("expected 'name = value'");
      }
      if (!names.add(name)) {
        throw entry.createError("'" + name + "' is set twice");
      }
      if (!quoted && (line.contains(" #") || line.contains("\t#"))) {
        throw entry.createError("put a comment on its own line, or the value in double quotes");
      }
      if (!quoted && text.startsWith("\"")) {
        throw entry.createError("a quoted value has one pair of double quotes, around all of it");
      }
      if (!quoted && FOREIGN_SYNTAX.matcher(text).find()) {
        throw entry.createError(
            "the value has quotes, a comment, a semicolon or a variable of another format; remove that, or put the value in double quotes to use it as it is");
      }
      entries.add(entry);
    }
    return entries;
  }
}
