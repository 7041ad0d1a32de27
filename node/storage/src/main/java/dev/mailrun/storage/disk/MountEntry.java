package dev.mailrun.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file system type and the source of a mount. {@link Files#getFileStore} has both, but reads
 * {@code /proc/mounts}, which systemd's {@code ProcSubset=pid} hides.
 */
record MountEntry(String type, String source) {
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  static MountEntry findMount(Path path) throws IOException {
    // Unlike readString, this tolerates another mount whose path is not UTF-8.
    var table = new String(Files.readAllBytes(Path.of("/proc/self/mounts")), UTF_8);
    return findMount(path.toRealPath().toString(), table.lines().toList());
  }

  /** Returns the last of the {@code lines} whose mount point is the longest prefix of the path. */
  static MountEntry findMount(String realPath, List<String> lines) throws IOException {
    MountEntry found = null;
    int longestLength = 0;
    for (String line : lines) {
      String[] fields = line.split(" ", -1);
      String prefix = fields[1].equals("/") ? "/" : unescapeField(fields[1]) + "/";
      if ((realPath + "/").startsWith(prefix) && prefix.length() >= longestLength) {
        found = new MountEntry(fields[2], unescapeField(fields[0]));
        longestLength = prefix.length();
      }
    }
    if (found == null) {
      throw new IOException("/proc/self/mounts has no mount for " + realPath);
    }
    return found;
  }

  private static String unescapeField(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 8))));
  }
}
