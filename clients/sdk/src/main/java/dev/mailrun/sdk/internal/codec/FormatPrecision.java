package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.Comparator;
import java.util.Date;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The precision that a {@link JsonFormat} or a mapper declares for a time. Zero stands for an exact
 * time.
 */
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
  static boolean isTruncation(
      @Nullable Object expected, @Nullable Object actual, Duration precision) {
    Duration loss = computeLoss(expected, actual);
    return loss != null && !loss.isNegative() && loss.compareTo(precision) < 0;
  }

  /**
   * Returns whether both are times in one unit of the format that {@code writer} has for their
   * class. A format that omits a larger unit, such as AM or PM, writes another text between them.
   */
  static boolean isInSameUnit(Object expected, Object actual, Function<Object, JsonNode> writer) {
    Duration loss = computeLoss(expected, actual);
    if (loss == null) {
      return false;
    }
    // The date of a java.sql.Time has no meaning.
    if (isSqlTime(actual.getClass())) {
      loss = Duration.ZERO;
    }
    if (loss.abs().compareTo(getMaxUnitLength("M")) >= 0) {
      return false;
    }
    if (actual instanceof Calendar calendar
        && !calendar.getTimeZone().hasSameRules(((Calendar) expected).getTimeZone())) {
      return false;
    }
    JsonNode json = writer.apply(expected);
    return json.equals(writer.apply(actual))
        && json.equals(writer.apply(addDuration(actual, loss.dividedBy(2))));
  }

  /** Jackson ignores every format for this class. A runtime may lack its module. */
  static boolean isSqlTime(Class<?> type) {
    return type.getName().equals("java.sql.Time");
  }

  /** Returns {@code time} itself if it is no point in time. */
  @SuppressWarnings("JavaUtilDate")
  private static Object addDuration(Object time, Duration duration) {
    return switch (time) {
      case Date date -> {
        var copy = (Date) date.clone();
        copy.setTime(date.getTime() + duration.toMillis());
        yield copy;
      }
      case Calendar calendar -> {
        var copy = (Calendar) calendar.clone();
        copy.setTimeInMillis(calendar.getTimeInMillis() + duration.toMillis());
        yield copy;
      }
      case Temporal temporal -> temporal.plus(duration);
      default -> time;
    };
  }

  /** Returns null unless both are times of one kind. */
  @SuppressWarnings("JavaUtilDate")
  private static @Nullable Duration computeLoss(
      @Nullable Object expected, @Nullable Object actual) {
    if (expected instanceof Date left && actual instanceof Date right) {
      return Duration.ofMillis(left.getTime()).minusMillis(right.getTime());
    }
    if (expected instanceof Calendar left && actual instanceof Calendar right) {
      return Duration.between(right.toInstant(), left.toInstant());
    }
    if (expected instanceof Duration left && actual instanceof Duration right) {
      return left.minus(right).abs();
    }
    return expected instanceof Temporal left
            && actual instanceof Temporal right
            && left.getClass() == right.getClass()
            && left.isSupported(ChronoUnit.NANOS)
        ? Duration.between(right, left)
        : null;
  }
}
