package dev.mailrun.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.StartResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Issues sends and starts, and repeats those without a definite answer. All its callbacks run
 * inside {@link #processAnswers}, so the generator's thread owns all state without locks.
 */
@SuppressWarnings("FutureReturnValueIgnored") // whenComplete receives every failure.
public final class Dispatcher {
  private static final long MAILBOX_POLL_NANOS = Duration.ofMillis(5).toNanos();

  /** Receives the definite answer to a send, and the {@link System#nanoTime} of its arrival. */
  interface AnswerListener {
    void onAnswer(SendResult answer, long nanoTime);
  }

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private static final long POLL_INTERVAL_NANOS = 200_000;

  private final MailrunClient client;
  private final Sender sender;
  private final Findings findings;
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();

  /** A heap of single retries would take a third of the thread with a million of them. */
  private final NavigableMap<Long, List<Runnable>> retriesByDueMillis = new TreeMap<>();

  private @Nullable Duration maxBackoff;
  private long retriedRefusalCount;
  private int openCount;
  private long unknownCount;
  private String lastUnknownCause = "";
  private String lastFailure = "Check --addresses, and that the cluster is formed.";

  /** Starts always use {@code client}, which must complete futures on its I/O thread. */
  public Dispatcher(MailrunClient client, Sender sender, Findings findings) {
    this.client = client;
    this.sender = sender;
    this.findings = findings;
  }

  /** Returns the number of sends and starts that have no definite answer yet. */
  int getOpenCount() {
    return openCount;
  }

  public long getUnknownCount() {
    return unknownCount;
  }

  public String getLastUnknownCause() {
    return lastUnknownCause;
  }

  /** Makes {@link #send} repeat after each retryable refusal, unless {@code limit} is null. */
  public void setMaxBackoff(@Nullable Duration limit) {
    maxBackoff = limit;
  }

  /** Returns the number of refusals that were retried since the last call. */
  public long takeRetriedRefusalCount() {
    long count = retriedRefusalCount;
    retriedRefusalCount = 0;
    return count;
  }

  void send(Event event, AnswerListener listener) {
    openCount++;
    event.beginSend();
    attemptSend(event, listener, false, 0);
  }

  /** Does the same as {@link #send}, but also repeats the send after a retryable refusal. */
  void sendUntilAdmitted(Event event, AnswerListener listener) {
    openCount++;
    event.beginSend();
    attemptSend(event, listener, true, 0);
  }

  private void attemptSend(
      Event event, AnswerListener listener, boolean repeatsRefused, int retryCount) {
    boolean storedBefore = event.isStored();
    var retryAfterSeconds = new AtomicInteger();
    sender
        .send(event.content, retryAfterSeconds::set)
        .whenComplete(
            (answer, failure) -> {
              long nanoTime = System.nanoTime();
              answers.add(
                  () -> {
                    noteFailure(answer, failure);
                    boolean isRetryable =
                        answer instanceof SendResult.Refused refused
                            && refused.code().isRetryable();
                    Runnable retry =
                        () -> attemptSend(event, listener, repeatsRefused, retryCount + 1);
                    if (isRetryable && maxBackoff != null) {
                      retriedRefusalCount++;
                      long delayNanos =
                          computeRetryDelay(retryAfterSeconds.get(), retryCount, maxBackoff);
                      scheduleRetryAt(nanoTime + delayNanos, retry);
                    } else if (!(repeatsRefused && isRetryable)
                        && event.recordAnswer(answer, storedBefore)) {
                      openCount--;
                      listener.onAnswer(answer, nanoTime);
                    } else {
                      scheduleRetry(retry);
                    }
                  });
            });
  }

  /** Without a Retry-After, a sender backs off exponentially, with jitter. */
  private static long computeRetryDelay(int retryAfterSeconds, int retryCount, Duration limit) {
    double maxSeconds = Math.min(Math.scalb(2.0, retryCount), limit.toMillis() / 1e3);
    double seconds = Math.max(1, maxSeconds * ThreadLocalRandom.current().nextDouble(0.5, 1));
    return (long) (1e9 * (retryAfterSeconds > 0 ? retryAfterSeconds : seconds));
  }

  private void noteFailure(@Nullable SendResult answer, @Nullable Throwable failure) {
    if (failure != null) {
      unknownCount++;
      lastFailure = failure.toString();
      lastUnknownCause = lastFailure;
    } else if (answer instanceof SendResult.Refused refused) {
      lastFailure = refused.message();
      requireAccess(refused.code());
    }
  }

  /** Starts a run, with retries until it exists. */
  public void start(String runId, String workflow, @Nullable Object input, Runnable onStarted) {
    openCount++;
    attemptStart(new Start(runId, workflow, input, onStarted), false);
  }

  /** Waits until the handler of {@code runId} has read its events, or for {@code timeout}. */
  void awaitEmptyMailbox(String runId, Duration timeout) {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (mayHaveUnreadEvents(runId) && System.nanoTime() < endNanos) {
      LockSupport.parkNanos(MAILBOX_POLL_NANOS);
    }
  }

  private boolean mayHaveUnreadEvents(String runId) {
    try {
      return client.describe(runId).filter(run -> run.unreadCount() > 0).isPresent();
    } catch (RequestRefusedException | OutcomeUnknownException e) {
      return true;
    }
  }

  private record Start(String runId, String workflow, @Nullable Object input, Runnable onStarted) {}

  private void attemptStart(Start start, boolean inDoubt) {
    client
        .startAsync(start.runId, start.workflow, start.input)
        // Unlike whenComplete, this does not wrap each refusal in an exception with a stack trace.
        .handle(
            (result, failure) -> answers.add(() -> finishStart(start, inDoubt, result, failure)));
  }

  private void finishStart(
      Start start, boolean inDoubt, @Nullable StartResult result, @Nullable Throwable failure) {
    if (failure != null) {
      lastFailure = String.valueOf(failure.getMessage());
      if (failure instanceof RequestRefusedException refusal) {
        requireAccess(refusal.getCode());
      }
      scheduleRetry(
          () -> attemptStart(start, inDoubt || !(failure instanceof RequestRefusedException)));
      return;
    }
    if (result == StartResult.CONFLICT || (result == StartResult.ALREADY_EXISTS && !inDoubt)) {
      findings.addWrongAnswer(start.runId, "existed before its start; was the prefix used before?");
    }
    openCount--;
    start.onStarted.run();
  }

  private void requireAccess(ErrorCode code) {
    if (code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.PERMISSION_DENIED) {
      throw new BenchException("The cluster denied access: " + lastFailure);
    }
  }

  private void scheduleRetry(Runnable action) {
    scheduleRetryAt(System.nanoTime() + RETRY_DELAY_NANOS, action);
  }

  private void scheduleRetryAt(long dueNanos, Runnable action) {
    retriesByDueMillis
        .computeIfAbsent(NANOSECONDS.toMillis(dueNanos), _ -> new ArrayList<>())
        .add(action);
  }

  /** Runs the callbacks of the answers that have arrived, and the retries that are due. */
  void processAnswers() {
    for (Runnable answer = answers.poll(); answer != null; answer = answers.poll()) {
      answer.run();
    }
    long nowMillis = NANOSECONDS.toMillis(System.nanoTime());
    // A backlog of retries in one batch would alternate with seconds without any request.
    while (!retriesByDueMillis.isEmpty()
        && retriesByDueMillis.firstKey() < nowMillis
        && NANOSECONDS.toMillis(System.nanoTime()) <= nowMillis + 1) {
      retriesByDueMillis.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }

  /** Waits until at most {@code count} requests are open. Returns false after the timeout. */
  boolean awaitOpenCount(int count, Duration timeout) {
    if (openCount <= count) {
      return true;
    }
    long startNanos = System.nanoTime();
    do {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      processAnswers();
    } while (openCount > count && System.nanoTime() - startNanos < timeout.toNanos());
    return openCount <= count;
  }

  /** Does the same as {@link #awaitOpenCount}, but throws after the timeout. */
  public void requireOpenCount(int count, Duration timeout) {
    if (!awaitOpenCount(count, timeout)) {
      throw new BenchException(
          "%d requests had no answer for %d s. %s"
              .formatted(openCount, timeout.toSeconds(), lastFailure));
    }
  }
}
