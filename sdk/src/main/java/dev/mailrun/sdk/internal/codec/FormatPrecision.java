package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.Comparator;
import java.util.Date;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The precision that a {@link JsonFormat} declares for a time. Zero stands for an exact time. */
final class FormatPrecision {
  private static final Pattern QUOTED_TEXT_OR_FIELD = Pattern.compile("'[^']*+'|([a-zA-Z])\\1*+");

  private FormatPrecision() {}

  /** Returns the greatest length of the smallest unit that {@code format} writes. */
  static Duration computePrecision(JsonFormat.Value format) {
    if (!format.hasPattern()) {
      Boolean writesNanos =
          format.getFeature(JsonFormat.Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS);
      return Duration.ofMillis(
          Boolean.FALSE.equals(writesNanos) || format.getShape().isNumeric() ? 1 : 0);
    }
    for (ChronoUnit unit : ChronoUnit.values()) {
      if (unit.name().equals(format.getPattern())) {
        return unit.getDuration();
      }
    }
    return QUOTED_TEXT_OR_FIELD
        .matcher(format.getPattern())
        .results()
        .map(match -> getMaxUnitLength(match.group()))
        .filter(Duration::isPositive)
        .min(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /** The end of daylight saving time adds an hour to a day and to its month. */
  private static Duration getMaxUnitLength(String field) {
    return switch (field.charAt(0)) {
      case 'n', 'N' -> Duration.ofNanos(1);
      case 'S' -> Duration.ofNanos((long) Math.pow(10, Math.max(0, 9 - field.length())));
      case 'A' -> Duration.ofMillis(1);
      case 's' -> Duration.ofSeconds(1);
      case 'm' -> Duration.ofMinutes(1);
      case 'H', 'h', 'K', 'k' -> Duration.ofHours(1);
      case 'd', 'D' -> Duration.ofDays(1).plusHours(1);
      case 'M', 'L' -> Duration.ofDays(31).plusHours(1);
      default -> Duration.ZERO;
    };
  }

  /**
   * Returns whether {@code actual} is a time less than {@code precision} before {@code expected}.
   */
  @SuppressWarnings("JavaUtilDate")
  static boolean isTruncation(
      @Nullable Object expected, @Nullable Object actual, Duration precision) {
    Duration loss;
    if (expected instanceof Date left && actual instanceof Date right) {
      loss = Duration.ofMillis(left.getTime()).minusMillis(right.getTime());
    } else if (expected instanceof Calendar left && actual instanceof Calendar right) {
      loss = Duration.between(right.toInstant(), left.toInstant());
    } else if (expected instanceof Duration left && actual instanceof Duration right) {
      loss = left.minus(right).abs();
    } else if (expected instanceof Temporal left
        && actual instanceof Temporal right
        && left.getClass() == right.getClass()
        && left.isSupported(ChronoUnit.NANOS)) {
      loss = Duration.between(right, left);
    } else {
      return false;
    }
    return !loss.isNegative() && loss.compareTo(precision) < 0;
  }
}
