package dev.mailrun.simulator.history;

import static java.util.Objects.requireNonNull;

import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the handlers of senders and receivers observe of run-to-run sends, in true time. A send
 * takes effect at one instant between its call and its return, on the instance that exists then.
 *
 * <p>Handlers replay, so only the first report of each kind counts.
 */
public final class RunSendRecord {
  /** What a handler's call of {@code send} returned or threw. */
  public enum Answer {
    ACCEPTED,
    REFUSED,
    UNKNOWN
  }

  private record Call(String receiverId, long nanos) {}

  private record Return(Answer answer, long nanos) {}

  /** One start of a receiver. Its mailbox is certainly open between the two times. */
  private static final class Instance {
    final String runId;
    long openNanos = Long.MAX_VALUE;
    long closingNanos = Long.MAX_VALUE;
    boolean isStartAnswered;
    @Nullable List<String> notes;

    Instance(String runId) {
      this.runId = runId;
    }

    boolean hasEnded() {
      return isStartAnswered && (openNanos == Long.MAX_VALUE || notes != null);
    }
  }

  private final Scheduler scheduler;
  private final Duration runRetention;
  private final Map<String, Call> callsByNote = new TreeMap<>();
  private final Map<String, Return> returnsByNote = new HashMap<>();
  private final Map<Integer, Instance> instances = new TreeMap<>();

  public RunSendRecord(Scheduler scheduler, Duration runRetention) {
    this.scheduler = scheduler;
    this.runRetention = runRetention;
  }

  public void onStartSubmitted(int instance, String runId) {
    instances.put(instance, new Instance(runId));
  }

  public void onStartAnswered(int instance, boolean hasStarted) {
    getInstance(instance).isStartAnswered = true;
    if (hasStarted) {
      onReceiverRunning(instance);
    }
  }

  public void onReceiverRunning(int instance) {
    Instance receiver = getInstance(instance);
    receiver.openNanos = Math.min(receiver.openNanos, scheduler.getNowNanos());
  }

  public void onReceiverClosing(int instance) {
    Instance receiver = getInstance(instance);
    receiver.closingNanos = Math.min(receiver.closingNanos, scheduler.getNowNanos());
  }

  public void onReceiverClosed(int instance, List<String> notes) {
    getInstance(instance).notes = notes;
  }

  public void onSendCalled(String note, String receiverId) {
    callsByNote.putIfAbsent(note, new Call(receiverId, scheduler.getNowNanos()));
  }

  public void onSendReturned(String note, Answer answer) {
    returnsByNote.putIfAbsent(note, new Return(answer, scheduler.getNowNanos()));
  }

  public boolean isComplete(int sendCount) {
    return returnsByNote.size() == sendCount
        && instances.values().stream().allMatch(Instance::hasEnded);
  }

  public void checkAnswers() {
    callsByNote.forEach(
        (note, call) -> checkAnswer(note, call, requireNonNull(returnsByNote.get(note))));
  }

  private void checkAnswer(String note, Call call, Return end) {
    int storedCount = 0;
    boolean wasOpenThroughout = false;
    for (Instance instance : instances.values()) {
      storedCount += instance.notes == null ? 0 : Collections.frequency(instance.notes, note);
      wasOpenThroughout |=
          instance.runId.equals(call.receiverId())
              && instance.openNanos < call.nanos()
              && instance.closingNanos > end.nanos();
    }
    Duration duration = Duration.ofNanos(end.nanos() - call.nanos());
    boolean isRight =
        switch (end.answer()) {
          case ACCEPTED -> storedCount == 1;
          case REFUSED -> storedCount == 0 && !wasOpenThroughout;
          // The receiver was open after the call, and has been purged before the return.
          case UNKNOWN ->
              storedCount <= 1 && !wasOpenThroughout && duration.compareTo(runRetention) >= 0;
        };
    if (!isRight) {
      throw new Violation(
          "CHILD-2",
          "%s to %s was %s after %s, and stored %d times; an instance was open throughout: %b"
              .formatted(
                  note, call.receiverId(), end.answer(), duration, storedCount, wasOpenThroughout));
    }
  }

  private Instance getInstance(int instance) {
    return requireNonNull(instances.get(instance));
  }
}
