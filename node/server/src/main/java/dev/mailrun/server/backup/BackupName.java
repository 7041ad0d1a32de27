package dev.mailrun.server.backup;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a manifest. It has all that choosing and pruning need, so those read no object.
 *
 * @param id the sequence number, and a random number that tells attempts and coordinators apart
 * @param firstSequence the oldest backup whose objects this one needs
 * @param isComplete whether every slot has a full copy, without which there is no restore
 */
public record BackupName(
    String clusterId,
    String id,
    long windowStart,
    long windowEnd,
    long firstSequence,
    boolean isComplete) {
  static final String DIRECTORY = "manifests";

  private static final int SEQUENCE_DIGITS = 10;
  private static final Pattern PATTERN =
      Pattern.compile(
          DIRECTORY
              + "/([^/]+)/(\\d{10}-\\p{XDigit}{16})-(\\d{1,18})-(\\d{1,18})-(\\d{1,10})"
              + "\\.(complete|partial)");

  static String createId(long sequence, long token) {
    return String.format(Locale.ROOT, "%010d-%016x", sequence, token);
  }

  static long parseSequence(String id) {
    return Long.parseLong(id.substring(0, SEQUENCE_DIGITS));
  }

  /** Returns null for an object that is no manifest, such as a temporary file. */
  public static @Nullable BackupName parse(String objectName) {
    Matcher matcher = PATTERN.matcher(objectName);
    return matcher.matches()
        ? new BackupName(
            matcher.group(1),
            matcher.group(2),
            Long.parseLong(matcher.group(3)),
            Long.parseLong(matcher.group(4)),
            Long.parseLong(matcher.group(5)),
            matcher.group(6).equals("complete"))
        : null;
  }

  public long getSequence() {
    return parseSequence(id);
  }

  String toObjectName() {
    return String.format(
        Locale.ROOT,
        "%s/%s/%s-%d-%d-%d.%s",
        DIRECTORY,
        clusterId,
        id,
        windowStart,
        windowEnd,
        firstSequence,
        isComplete ? "complete" : "partial");
  }
}
