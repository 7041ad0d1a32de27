package dev.mailrun.engine.context;

import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import org.jspecify.annotations.Nullable;

/**
 * Decides which run a message of an outbox may reach, and keeps a delayed attempt from taking
 * effect after another was answered. An instance holds the partition's state for that. Each {@code
 * check} method returns a refusal or null, and is also called for the commands of clients.
 */
public interface DeliveryRules {
  /** Answers a command that starts no run, for a run that does not exist. */
  CommandResult refuseForAbsentRun(Command command, LogContext context);

  /** Records that {@code command} was refused before it started its run. */
  void recordRefusalWithoutRun(Command command);

  /** Precedes the start of a run by {@code command}. */
  @Nullable CommandResult checkStart(Command command, LogContext context);

  /** Precedes the refusal of a start whose run ID another request has used. */
  @Nullable CommandResult checkRepeatedStart(Run run, StartRun start, LogContext context);

  /** Precedes the search for a duplicate. */
  @Nullable CommandResult checkAddressee(Run run, SendEvent send);

  /** Follows the search for a duplicate. It may modify {@code run}. */
  @Nullable CommandResult checkNewEvent(Run run, SendEvent send, LogContext context);

  /** Precedes the check of the quota. */
  @Nullable CommandResult checkEarlierQuotaRefusal(Run run, SendEvent send);

  void recordQuotaRefusal(Run run, SendEvent send);

  /** Is the last check of an event for a run that existed before {@code command}. */
  @Nullable CommandResult checkAcceptance(Run run, Command command, LogContext context);

  /** Records that {@code run} has answered {@code command}. Returns whether that modified it. */
  boolean recordAnswer(Run run, Command command);

  void onRunStarted(Run run);

  void onRunDeleted(Run run);

  /** Records that archived runs have expired, which have answered no stamp above {@code stamp}. */
  void onRunsExpired(long stamp);

  /** Returns the first stamp of a message that is committed now. */
  long createStamp(LogContext context);

  /** Returns whether sends are bound to instances, and lookups of receivers are answered. */
  boolean bindsSends();

  /** Completes the command for the open send of {@code sender}. */
  void addressSend(SendEvent.Builder send, Run sender, LogContext context);

  void addressChildStart(StartRun.Builder start, long stamp);

  void addressForward(SendEvent.Builder send, long stamp);

  /**
   * Returns {@code answer}, or UNKNOWN if a run may have stored an earlier attempt with {@code
   * stamp} and been purged since.
   *
   * @param startsRun whether the delivery starts an absent run, and so never gets RUN_NOT_FOUND
   */
  CommandResult resolveAnswer(
      CommandResult answer, long stamp, boolean startsRun, LogContext context);

  /** Returns whether {@code answer} asks for another attempt with a renewed stamp. */
  static boolean isFenced(CommandResult answer) {
    return answer.getRenewedStamp() != 0;
  }

  /** Adds the state from which the rules are opened again. */
  void writeTo(PartitionMetadata.Builder metadata);
}
