package dev.mailrun.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.PrintableText;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The failures that the connector is retrying. It logs them at a limited rate, from any thread. */
final class Health {
  private static final Logger LOG = LoggerFactory.getLogger(Health.class);

  /** It exceeds the time between two failures of a retried send. */
  private static final long FAILURE_DURATION_NANOS = SECONDS.toNanos(15);

  enum Activity {
    READING("Cannot read from Kafka"),
    SAMPLING("Cannot read the offsets of a partition"),
    COMMITTING("Cannot commit offsets"),
    SENDING("Cannot send to Mailrun"),
    DEAD_LETTERING("Cannot write to the dead-letter topic");

    private final String failureText;

    Activity(String failureText) {
      this.failureText = failureText;
    }
  }

  private record Failure(String message, long timeNanos, long logNanos) {}

  private final Map<Activity, Failure> failures = new EnumMap<>(Activity.class);
  private boolean isMember;
  private @Nullable String permanentFailure;

  synchronized void setMember(boolean isMember) {
    this.isMember = isMember;
  }

  synchronized void recordFailure(Activity activity, String cause) {
    long nowNanos = System.nanoTime();
    String message = activity.failureText + ": " + PrintableText.escape(cause);
    Failure previous = failures.get(activity);
    long logNanos = nowNanos;
    if (previous != null && nowNanos - previous.logNanos() < FAILURE_DURATION_NANOS) {
      logNanos = previous.logNanos();
    } else {
      LOG.warn("{}", message);
    }
    failures.put(activity, new Failure(message, nowNanos, logNanos));
  }

  /** Records a failure that lasts until the process ends, and is the cause of all later ones. */
  synchronized void recordPermanentFailure(Activity activity, String cause) {
    permanentFailure = activity.failureText + ": " + PrintableText.escape(cause);
    LOG.error("{}", permanentFailure);
  }

  /** Returns an empty list if the connector is healthy. */
  synchronized List<String> listProblems() {
    if (permanentFailure != null) {
      return List.of(permanentFailure);
    }
    long nowNanos = System.nanoTime();
    List<String> problems =
        failures.values().stream()
            .filter(failure -> nowNanos - failure.timeNanos() < FAILURE_DURATION_NANOS)
            .map(Failure::message)
            .toList();
    return isMember || !problems.isEmpty() ? problems : List.of("Not in the consumer group yet");
  }
}
