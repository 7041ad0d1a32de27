package dev.mailrun.engine.erasure;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.mailrun.engine.format.Resend;
import dev.mailrun.engine.format.ResetState;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.format.StoredPayload;
import dev.mailrun.engine.format.StoredReset;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Failure;
import java.util.Map;
import java.util.Set;

/**
 * The fields that an erased run keeps. Everything else is dropped, so a new field is erased unless
 * it is added here.
 */
final class ErasedRecords {
  /** Identity, status, the structure of the mailbox, fences, and what locates items to delete. */
  private static final Set<Integer> KEPT_FIELD_NUMBERS =
      Set.of(
          RunRecord.FORMAT_VERSION_FIELD_NUMBER,
          RunRecord.WORKFLOW_FIELD_NUMBER,
          RunRecord.INSTANCE_ID_FIELD_NUMBER,
          RunRecord.STARTED_AT_FIELD_NUMBER,
          RunRecord.REQUEST_TOKEN_FIELD_NUMBER,
          RunRecord.GENERATION_FIELD_NUMBER,
          RunRecord.FINAL_STATUS_FIELD_NUMBER,
          RunRecord.CLOSED_AT_FIELD_NUMBER,
          RunRecord.TERMINATED_FIELD_NUMBER,
          RunRecord.CANCELLATION_FIELD_NUMBER,
          RunRecord.PARENT_RUN_ID_FIELD_NUMBER,
          RunRecord.PARENT_INSTANCE_ID_FIELD_NUMBER,
          RunRecord.PARENT_GENERATION_FIELD_NUMBER,
          RunRecord.IS_FOLLOW_UP_FIELD_NUMBER,
          RunRecord.RESTORED_FIELD_NUMBER,
          RunRecord.KEY_SCHEME_FIELD_NUMBER,
          RunRecord.OCCURRENCE_KEYS_ALLOWED_FIELD_NUMBER,
          RunRecord.CODEC_FIELD_NUMBER,
          RunRecord.EVENTS_FIELD_NUMBER,
          RunRecord.BACKLOG_FIELD_NUMBER,
          RunRecord.NAME_QUEUES_FIELD_NUMBER,
          RunRecord.SPILLED_NAME_COUNT_FIELD_NUMBER,
          RunRecord.SHORT_FINGERPRINTS_FIELD_NUMBER,
          RunRecord.REFERENCE_FINGERPRINTS_FIELD_NUMBER,
          RunRecord.UNMARKED_EVENT_COUNT_FIELD_NUMBER,
          RunRecord.READ_PREFIX_LENGTH_FIELD_NUMBER,
          RunRecord.UNREAD_COUNT_FIELD_NUMBER,
          RunRecord.UNREAD_BYTES_FIELD_NUMBER,
          RunRecord.UNREAD_CHILD_OUTCOME_COUNT_FIELD_NUMBER,
          RunRecord.MAILBOX_CLOSED_FIELD_NUMBER,
          RunRecord.DRAINED_SEQUENCE_FIELD_NUMBER,
          RunRecord.LAST_READ_FIELD_NUMBER,
          RunRecord.UNREAD_EVENT_POLICY_FIELD_NUMBER,
          RunRecord.FORWARDING_FIELD_NUMBER,
          RunRecord.FIRST_DEAD_LETTER_SEQUENCE_FIELD_NUMBER,
          RunRecord.HAS_VERSION_1_DEAD_LETTERS_FIELD_NUMBER,
          RunRecord.VERSION_1_END_TIME_FIELD_NUMBER,
          RunRecord.RESENT_AT_FIELD_NUMBER,
          RunRecord.WATCHED_RESEND_SEQUENCE_FIELD_NUMBER,
          RunRecord.ACKNOWLEDGED_AT_FIELD_NUMBER,
          RunRecord.COMPLETED_DELIVERY_COUNT_FIELD_NUMBER,
          RunRecord.COMPLETED_RESEND_COUNT_FIELD_NUMBER,
          RunRecord.CHILD_STOPS_FIELD_NUMBER,
          RunRecord.DELIVERY_STAMP_FIELD_NUMBER,
          RunRecord.DELIVERY_FENCE_FIELD_NUMBER,
          RunRecord.HIGHEST_ANSWERED_STAMP_FIELD_NUMBER,
          RunRecord.TOTAL_REWIND_MS_FIELD_NUMBER,
          RunRecord.PRECEDES_REWIND_FIELD_NUMBER,
          RunRecord.HISTORY_FIELD_NUMBER,
          RunRecord.SEALED_FIELD_NUMBER,
          RunRecord.REPLIES_FIELD_NUMBER,
          RunRecord.LAST_EXTERNAL_ID_FIELD_NUMBER,
          RunRecord.PURGE_AT_FIELD_NUMBER,
          RunRecord.PURGED_SEQUENCE_FIELD_NUMBER,
          RunRecord.FEED_LINKS_FIELD_NUMBER);

  private static final StoredPayload NO_PAYLOAD =
      StoredPayload.newBuilder().setPurged(true).build();

  private ErasedRecords() {}

  /**
   * Erases the record of a run whose history is discarded, and deletes the payloads of its fields.
   */
  static void eraseRecord(Run run) {
    RunRecord previous = run.record.build();
    String failureType = run.payloads.loadFailure(previous.getFailure()).getType();
    for (Map.Entry<FieldDescriptor, Object> field : previous.getAllFields().entrySet()) {
      if (!KEPT_FIELD_NUMBERS.contains(field.getKey().getNumber())) {
        run.record.clearField(field.getKey());
        if (field.getValue() instanceof StoredPayload payload) {
          run.payloads.release(payload);
        }
      }
    }
    if (previous.hasFailure()) {
      Failure failure = Failure.newBuilder().setType(failureType).build();
      run.record.setFailure(run.payloads.replaceFailure(NO_PAYLOAD, failure));
    }
    if (previous.hasReset()) {
      run.record.setReset(eraseResets(previous.getReset()));
    }
  }

  /** A delayed attempt of a reset still gets the answer of the first. */
  private static ResetState.Builder eraseResets(ResetState state) {
    ResetState.Builder erased =
        ResetState.newBuilder()
            .setCount(state.getCount())
            .setCountWithoutFollowUp(state.getCountWithoutFollowUp());
    for (StoredReset reset : state.getResetsList()) {
      erased
          .addResetsBuilder()
          .setRequestToken(reset.getRequestToken())
          .getDescriptionBuilder()
          .setPosition(reset.getDescription().getPosition());
    }
    return erased;
  }

  /** Returns the event without its payload, its digest and its messages. */
  static StoredEvent.Builder eraseEvent(StoredEvent event, String referenceId) {
    StoredEvent.Builder erased =
        StoredEvent.newBuilder()
            .setReferenceId(referenceId)
            .setName(event.getName())
            .setAcceptedAt(event.getAcceptedAt())
            .setPayload(NO_PAYLOAD)
            .setState(event.getState())
            .setNextSequence(event.getNextSequence())
            .setAcknowledged(event.getAcknowledged())
            .setDrained(event.getDrained())
            .setUnfinished(event.getUnfinished())
            .setDeliveryUnknown(event.getDeliveryUnknown())
            .setReplyNumber(event.getReplyNumber());
    if (event.hasDecodeFailure()) {
      erased.getDecodeFailureBuilder().setGeneration(event.getDecodeFailure().getGeneration());
    }
    if (event.hasResend()) {
      Resend resend = event.getResend();
      erased
          .getResendBuilder()
          .setTargetRunId(resend.getTargetRunId())
          .setRequestToken(resend.getRequestToken())
          .setAnswer(resend.getAnswer().toBuilder().clearMessage());
      if (resend.hasPreviousWatchedSequence()) {
        erased.getResendBuilder().setPreviousWatchedSequence(resend.getPreviousWatchedSequence());
      }
    }
    return erased;
  }
}
