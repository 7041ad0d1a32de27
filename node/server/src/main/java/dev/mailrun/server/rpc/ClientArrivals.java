package dev.mailrun.server.rpc;

import dev.mailrun.transport.TurnScheduler;

/**
 * Counts the admitted commands that come from neither a task nor an outbox, and those of them that
 * show a linger to be useful.
 *
 * <p>A command is <em>late</em> if it arrives in the second half of a linger, while a command of an
 * earlier frame is unanswered. About half of independent commands are late. Callers that wait for
 * each answer have few late commands, because they send theirs right after a turn's answers.
 */
public final class ClientArrivals {
  private final TurnScheduler turns;
  private long commandCount;
  private long lateCommandCount;
  private int unansweredCount;
  private long lastFrameNanos;
  private boolean isFrameLate;

  public ClientArrivals(TurnScheduler turns) {
    this.turns = turns;
  }

  /** Counts a command of the frame that arrived at {@code frameNanos}. */
  public void recordCommand(long frameNanos) {
    if (frameNanos != lastFrameNanos) {
      lastFrameNanos = frameNanos;
      isFrameLate = unansweredCount > 0 && turns.hasHalfOfLingerPassed();
    }
    commandCount++;
    lateCommandCount += isFrameLate ? 1 : 0;
    unansweredCount++;
  }

  /** Is called once for each {@link #recordCommand}. */
  public void recordAnswer() {
    unansweredCount--;
  }

  public long getCommandCount() {
    return commandCount;
  }

  public long getLateCommandCount() {
    return lateCommandCount;
  }
}
