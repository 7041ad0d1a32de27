package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.format.KeyReference;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FindKeyRoutes;
import dev.mailrun.protocol.KeyDescription;
import dev.mailrun.protocol.KeyRoute;
import dev.mailrun.protocol.KeyRoutes;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.StartRun;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates the record of a key, and tells sends where to go. */
public final class KeyRecords {
  /** A due time that has always passed. */
  static final long IMMEDIATELY = 1;

  /** Any command to a key can give it work whose due time is that of earlier work. */
  static final List<Table> RENEWED_INDEXES = List.of(Table.KEYS);

  public static final CommandResult ID_IN_USE =
      Results.create(
          RESULT_CODE_INVALID_ARGUMENT,
          "A run of an earlier release has the ID "
              + Keys.RECORD_ID_PREFIX
              + " followed by this key");

  private static final CommandResult DELETION_PENDING =
      Results.create(
          RESULT_CODE_UNAVAILABLE, "The expired record of the key is still being deleted");

  private KeyRecords() {}

  /**
   * Creates the absent record of {@code command}, applies {@code operation} to it, and stores it.
   */
  public static Outcome createRecord(
      CommandTarget partition,
      RunHandle handle,
      Command command,
      Function<Run, CommandResult> operation) {
    LogContext context = partition.getContext();
    CommandResult refusal =
        handle.getRun() != null
            ? DELETION_PENDING
            : context.deliveries().checkStart(command, context);
    if (refusal != null) {
      return Outcome.unchanged(refusal);
    }
    Run key = partition.startRun(handle, StartRun.getDefaultInstance());
    key.record.clearDispatchAt().setKeyRecord(KeyRecord.getDefaultInstance());
    context.deliveries().recordAnswer(key, command);
    CommandResult result = operation.apply(key);
    partition.storeRun(handle, key);
    return createChange(result);
  }

  /** Returns the outcome of a command that has changed a key. */
  public static Outcome createChange(CommandResult result) {
    return new Outcome(result, true, RENEWED_INDEXES);
  }

  /**
   * Ends all routes. An absent key has epoch 0, so a record keeps that until its first member. The
   * instance ID keeps a later record of the key from repeating an epoch.
   */
  static void advanceEpoch(Run key) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    state.setEpoch(Identifiers.computeDeliveryToken(key.record.getInstanceId(), state.getEpoch()));
  }

  /** Returns the route of a send whose reference ID has the entry {@code original}, or none. */
  public static KeyRoute findRoute(Run key, @Nullable KeyReference original) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    KeyRoute.Builder route = KeyRoute.newBuilder().setEpoch(state.getEpoch());
    if (original != null && original.hasRun()) {
      route.setRun(original.getRun());
    } else if (original == null && state.hasHolder()) {
      route.setRun(state.getHolder().getMember());
    }
    return route.build();
  }

  /**
   * The reference IDs of a key do not grow while a run holds it. So that run alone can decide a
   * send that was routed to it, at any later time.
   */
  public static KeyRoutes findRoutes(Run key, FindKeyRoutes request) {
    KeyRoutes.Builder routes = KeyRoutes.newBuilder();
    if (KeyReferences.isEmpty(key)) {
      return routes.addRoutes(findRoute(key, null)).setIsCommon(true).build();
    }
    for (String referenceId : request.getReferenceIdsList()) {
      routes.addRoutes(findRoute(key, KeyReferences.findReference(key, referenceId)));
    }
    return routes.build();
  }

  public static KeyDescription describeKey(Run key) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    KeyDescription.Builder description =
        KeyDescription.newBuilder()
            .setSubscriberCount(Subscribers.countSubscribers(key))
            .setQueuedCount(
                state.getEndEvent()
                    - state.getFirstEvent()
                    - state.getCursorsOrBuilder().getReleasedCount());
    if (state.hasHolder()) {
      description.setLastHolder(state.getHolder().getMember());
    }
    return description.build();
  }

  /** Keeps later attempts with a stamp up to {@code stamp} from taking effect. */
  static void raiseFence(Run key, long stamp) {
    key.record.setDeliveryFence(Math.max(key.record.getDeliveryFence(), stamp));
  }

  /** Returns whether the last holder has not answered all the events that were buffered for it. */
  static boolean isHolderReceiving(Run key) {
    KeyReceiver holder = key.record.getKeyRecordOrBuilder().getHolder();
    return holder.getPosition() < holder.getEnd();
  }

  static void forgetHolder(Run key) {
    key.record
        .getKeyRecordBuilder()
        .clearHolder()
        .clearCopiedSequence()
        .clearHolderDueAt()
        .clearHolderRetentionStart()
        .clearHolderAnsweredAt()
        .clearHasHolderLeft();
    advanceEpoch(key);
  }
}
