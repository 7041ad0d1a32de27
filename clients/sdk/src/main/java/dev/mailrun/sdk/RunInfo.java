package dev.mailrun.sdk;

import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.RunDescription;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The state of a run at one instant. In listings, the encoded values are empty.
 *
 * @param failure why the run failed, was cancelled or is parked
 * @param cancelRequested also true while the run is parked, and after it has closed
 * @param statusValue the value that the handler last published
 * @param loops up to 8 loops that are not inside a finished scope or iteration, in history order
 * @param eventCount the number of accepted events, which is also the highest sequence
 * @param noWorker the run is open, and no worker has hosted its workflow for a few seconds
 * @param headers those of the start. They are present whenever the input would be
 * @param resets the last resets, oldest first, for as long as their discarded entries are retained
 * @param limitWait the step that waits for a rate limit or concurrency limit
 * @param erasedAt when {@link MailrunClient#erase} removed the data of the run
 */
public record RunInfo(
    String runId,
    String workflow,
    RunState state,
    boolean cancelRequested,
    Instant startedAt,
    Optional<Instant> closedAt,
    Optional<EncodedValue> input,
    Optional<EncodedValue> result,
    Optional<FailureInfo> failure,
    Optional<HistoryItem.Wait> openWait,
    Optional<EncodedValue> statusValue,
    List<LoopInfo> loops,
    int historyLength,
    long eventCount,
    long unreadCount,
    long deadLetterCount,
    Map<String, String> labels,
    Optional<RetryingStepInfo> retryingStep,
    boolean noWorker,
    Map<String, String> headers,
    List<ResetInfo> resets,
    Optional<LimitWaitInfo> limitWait,
    Optional<Instant> erasedAt) {

  static RunInfo fromProto(RunDescription run) {
    return new RunInfo(
        run.getRunId(),
        run.getWorkflow(),
        RunState.fromProto(run.getStatus()),
        run.getCancelRequested(),
        Instant.ofEpochMilli(run.getStartedAt()),
        toOptionalInstant(run.getClosedAt()),
        EncodedValue.fromProto(hasInput(run), run.getInput()),
        EncodedValue.fromProto(run.hasResult(), run.getResult(), run.getCodec().getVersion()),
        FailureInfo.fromProto(run.hasFailure(), run.getFailure()),
        run.hasOpenWait()
            ? Optional.of(HistoryItem.Wait.fromProto(run.getOpenWait()))
            : Optional.empty(),
        EncodedValue.fromProto(
            run.hasCustomStatus(), run.getCustomStatus(), run.getCodec().getVersion()),
        run.getLoopsList().stream().map(loop -> LoopInfo.fromProto(loop, run.getCodec())).toList(),
        run.getHistoryLength(),
        run.getEventCount(),
        run.getUnreadCount(),
        run.getDeadLetterCount(),
        LabelTexts.toMap(run.getLabelsList()),
        run.hasRetryingStep()
            ? Optional.of(RetryingStepInfo.fromProto(run.getRetryingStep()))
            : Optional.empty(),
        run.getNoWorker(),
        HeaderMaps.getHeaders(run.getInput()),
        run.getResetsList().stream().map(ResetInfo::fromProto).toList(),
        run.hasPermitRequest() ? Optional.of(LimitWaitInfo.fromProto(run)) : Optional.empty(),
        toOptionalInstant(run.getErasedAt()));
  }

  /** A start with headers and no input has an empty payload that only carries them. */
  private static boolean hasInput(RunDescription run) {
    Payload input = run.getInput();
    return run.hasInput()
        && !(input.hasHeaders() && input.getData().isEmpty() && input.getContentType().isEmpty());
  }

  static Optional<Instant> toOptionalInstant(long epochMillis) {
    return epochMillis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(epochMillis));
  }
}
