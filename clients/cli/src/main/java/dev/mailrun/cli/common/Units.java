package dev.mailrun.cli.common;

import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses quantities. The unit is required, so that no number is read in the wrong one. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,18}) ?([A-Za-z]+)");
  private static final Map<String, Long> MILLISECONDS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES =
      Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);

  /** The largest value in either base unit: 285 years in milliseconds, or 8 TiB in bytes. */
  private static final long MAX_VALUE = Long.MAX_VALUE / 1_000_000;

  /** Converts a size such as "64MiB" to bytes. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseQuantity(text, BYTES, "a size such as 512KiB, 64MiB or 2GiB");
    }
  }

  private Units() {}

  public static Duration parseDuration(String text) {
    return Duration.ofMillis(
        parseQuantity(text, MILLISECONDS, "a duration such as 500ms, 30s, 5m, 12h or 30d"));
  }

  public static String formatDuration(Duration duration) {
    return formatQuantity(duration.toMillis(), MILLISECONDS);
  }

  public static String formatSize(long byteCount) {
    return formatQuantity(byteCount, BYTES);
  }

  /** Uses the largest unit that represents {@code value} exactly. */
  private static String formatQuantity(long value, Map<String, Long> units) {
    Map.Entry<String, Long> unit =
        units.entrySet().stream()
            .filter(entry -> value % entry.getValue() == 0)
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return (value / unit.getValue()) + unit.getKey();
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expected) {
    Matcher matcher = QUANTITY.matcher(text);
    Long factor = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new TypeConversionException("'" + text + "' is not " + expected);
    }
    long count = Long.parseLong(matcher.group(1));
    if (count > MAX_VALUE / factor) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return count * factor;
  }
}
