package dev.mailrun.server.rpc;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.SizeClasses;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps admitted large commands out of the node's logs, where all later entries would wait behind
 * them. Each {@linkplain SizeClasses size class} may have as many bytes in the logs as it has
 * lately had answered in {@link #TARGET_DELAY_NANOS}. The smallest class has no window, because
 * {@link CommandLimit} bounds its delay. {@link AdmissionControl} bounds the waiting commands.
 *
 * <p>The commands of one run keep their order, and those of one request stay consecutive.
 */
final class ProposalWindow {
  private static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** One command of any size can be replicated while the previous one is applied. */
  private static final long MIN_WINDOW_BYTES = 2L * Limits.MAX_PAYLOAD_BYTES;

  private record Submission(
      Command command,
      BiConsumer<Command, Consumer<CommandResult>> proposer,
      Consumer<CommandResult> callback) {}

  /**
   * The commands of one request, which are all for one run. The first decides whether they wait.
   */
  final class CommandGroup {
    private final Supplier<OptionalLong> getExpiryNanos;
    private @Nullable ClassWindow window;

    /** Null unless the group waits. */
    private @Nullable List<Submission> submissions;

    private String runId = "";

    private CommandGroup(Supplier<OptionalLong> getExpiryNanos) {
      this.getExpiryNanos = getExpiryNanos;
    }

    private boolean isExpired() {
      OptionalLong expiryNanos = getExpiryNanos.get();
      return expiryNanos.isPresent() && loop.getNanoTime() - expiryNanos.getAsLong() >= 0;
    }

    /** Passes {@code command} to {@code proposer}, now or once the group's class has room. */
    void submitCommand(
        Command command,
        BiConsumer<Command, Consumer<CommandResult>> proposer,
        Consumer<CommandResult> callback) {
      ClassWindow target = window == null ? assignWindow(command) : window;
      if (submissions != null) {
        submissions.add(new Submission(command, proposer, callback));
      } else if (target.equals(windows.getFirst())) {
        proposer.accept(command, callback);
      } else {
        target.proposeCommand(new Submission(command, proposer, callback));
      }
    }

    private ClassWindow assignWindow(Command first) {
      runId = first.getRunId();
      CommandGroup previous = lastWaitingByRunId.isEmpty() ? null : lastWaitingByRunId.get(runId);
      ClassWindow target =
          previous != null
              ? requireNonNull(previous.window)
              : windows.get(SizeClasses.classifySize(first.getSerializedSize()));
      window = target;
      if (!target.queue.isEmpty() || !target.hasRoom()) {
        submissions = new ArrayList<>();
        target.queue.add(this);
        lastWaitingByRunId.put(runId, this);
      }
      return target;
    }
  }

  private final class ClassWindow {
    final ArrayDeque<CommandGroup> queue = new ArrayDeque<>();
    private long proposedBytes;

    /** It decays exponentially, so it is the rate of answers times the time constant. */
    private double answeredBytes;

    private long lastAnswerNanos;
    private long answerCount;
    private boolean isDrainScheduled;

    boolean hasRoom() {
      return proposedBytes < Math.max(MIN_WINDOW_BYTES, answeredBytes);
    }

    void proposeCommand(Submission submission) {
      int sizeBytes = submission.command().getSerializedSize();
      Consumer<CommandResult> callback = submission.callback();
      if (proposedBytes == 0) {
        recordAnsweredBytes(0);
      }
      proposedBytes += sizeBytes;
      submission
          .proposer()
          .accept(
              submission.command(),
              result -> {
                proposedBytes -= sizeBytes;
                answerCount++;
                recordAnsweredBytes(sizeBytes);
                callback.accept(result);
                scheduleDrain();
              });
    }

    private void recordAnsweredBytes(int sizeBytes) {
      long nowNanos = loop.getNanoTime();
      double timeConstantNanos = TARGET_DELAY_NANOS + getPropagationNanos.getAsLong();
      long elapsedNanos = Math.max(0, nowNanos - lastAnswerNanos);
      answeredBytes = sizeBytes + answeredBytes * StrictMath.exp(-elapsedNanos / timeConstantNanos);
      lastAnswerNanos = nowNanos;
    }

    /** An answer can arrive while a partition applies an entry or refuses its queue. */
    private void scheduleDrain() {
      if (!queue.isEmpty() && !isDrainScheduled) {
        isDrainScheduled = true;
        loop.execute(this::drainQueue);
      }
    }

    private void drainQueue() {
      isDrainScheduled = false;
      while (!queue.isEmpty() && hasRoom()) {
        CommandGroup group = queue.removeFirst();
        lastWaitingByRunId.remove(group.runId, group);
        boolean isExpired = group.isExpired();
        long previousAnswerCount = answerCount;
        for (Submission submission : requireNonNull(group.submissions)) {
          // As in SendGroup, no send may overtake one that was refused without reaching the log.
          if (!isExpired && answerCount == previousAnswerCount) {
            proposeCommand(submission);
          } else {
            submission.callback().accept(NodeResults.UNAVAILABLE);
          }
        }
      }
    }
  }

  private final EventLoop loop;
  private final LongSupplier getPropagationNanos;
  private final List<ClassWindow> windows =
      Stream.generate(ClassWindow::new).limit(SizeClasses.COUNT).toList();

  /** All waiting groups of a run are in one queue, whatever their sizes. */
  private final Map<String, CommandGroup> lastWaitingByRunId = new HashMap<>();

  /** {@code getPropagationNanos} returns the part of a commit's latency that is no queueing. */
  ProposalWindow(EventLoop loop, LongSupplier getPropagationNanos) {
    this.loop = loop;
    this.getPropagationNanos = getPropagationNanos;
  }

  /** A group that waits beyond {@code getExpiryNanos}, on the loop's clock, is refused. */
  CommandGroup createGroup(Supplier<OptionalLong> getExpiryNanos) {
    return new CommandGroup(getExpiryNanos);
  }
}
