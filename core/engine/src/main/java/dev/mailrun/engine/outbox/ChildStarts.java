package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNSPECIFIED;

import dev.mailrun.engine.build.RestoredVersions;
import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.child.Children;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.ChildAnswer;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.StartRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Delivers the one or more child starts of an open entry. Each takes one delivery ID, from which
 * its request token derives, and its first recorded answer stands. Once all have an answer, each
 * becomes a history entry of its own.
 */
final class ChildStarts {
  private ChildStarts() {}

  /** Returns the starts of {@code entry} that have no answer. */
  static Delivery buildDelivery(
      Run run, StartChildEntry entry, long deliveryId, LogContext context) {
    List<Command> commands = new ArrayList<>();
    long nextDeliveryId = deliveryId;
    for (StartChildEntry child : listChildren(entry)) {
      if (child.getResult() == RESULT_CODE_UNSPECIFIED) {
        commands.add(buildStart(run, child, nextDeliveryId, context));
      }
      nextDeliveryId++;
    }
    return new Delivery(
        run.record.getInstanceId(), deliveryId, commands, entry.getFollowingCount() > 0, null);
  }

  /** Returns the number of delivery IDs that are complete: none, or all of {@code entry}. */
  static int recordAnswers(
      Run run, StartChildEntry entry, CompleteDelivery completion, LogContext context) {
    long now = context.now();
    Map<String, CommandResult> answersByRunId = new HashMap<>();
    answersByRunId.put(entry.getRunId(), completion.getResult());
    for (ChildAnswer answer : completion.getChildAnswersList()) {
      answersByRunId.put(answer.getRunId(), answer.getResult());
    }
    List<StartChildEntry> children = listChildren(entry);
    children.replaceAll(
        child -> {
          CommandResult result = answersByRunId.get(child.getRunId());
          if (result == null || child.getResult() != RESULT_CODE_UNSPECIFIED) {
            return child;
          }
          CommandResult answer = resolveAnswer(run, child, result, context);
          StartChildEntry.Builder updated = child.toBuilder();
          if (DeliveryRules.isFenced(answer)) {
            updated.setRenewedStamp(Math.max(getStamp(run, child), answer.getRenewedStamp()));
          } else {
            updated
                .clearRenewedStamp()
                .setResult(answer.getCode())
                .setInstanceId(answer.getInstanceId());
            if (answer.getCode() == ResultCode.RESULT_CODE_STARTED) {
              ChildStops.recordStart(run, updated);
            }
          }
          return updated.build();
        });
    HistoryEntry.Builder first = HistoryEntry.newBuilder().setStartChild(children.getFirst());
    List<StartChildEntry> following = children.subList(1, children.size());
    if (children.stream().anyMatch(child -> child.getResult() == RESULT_CODE_UNSPECIFIED)) {
      first.getStartChildBuilder().addAllFollowing(following);
      run.history.release(run.record.getOpenDelivery());
      run.history.openDelivery(first.build(), run.record.getDeliveryStamp());
      return 0;
    }
    run.history.resolveDelivery(first, now);
    for (StartChildEntry child : following) {
      run.history.append(HistoryEntry.newBuilder().setStartChild(child), List.of(), now);
    }
    run.record.setDispatchAt(now);
    return children.size();
  }

  /** A renewal holds for one child, because a sibling may have started and been purged. */
  private static long getStamp(Run parent, StartChildEntry child) {
    return Math.max(parent.record.getDeliveryStamp(), child.getRenewedStamp());
  }

  /** A child is purged only after {@code parent} has its outcome. */
  private static CommandResult resolveAnswer(
      Run parent, StartChildEntry child, CommandResult answer, LogContext context) {
    CommandResult resolved =
        context.deliveries().resolveAnswer(answer, getStamp(parent, child), true, context);
    boolean isUnknown =
        answer.getCode() != RESULT_CODE_UNSPECIFIED
            && !resolved.equals(answer)
            && Children.hasOutcome(parent, child.getRunId(), 1);
    return isUnknown ? resolved : answer;
  }

  private static List<StartChildEntry> listChildren(StartChildEntry entry) {
    StartChildEntry.Builder first = entry.toBuilder().clearFollowing();
    List<StartChildEntry> children = new ArrayList<>();
    // Version 1 accepts and ignores a result in the request for a single start.
    children.add((entry.getFollowingCount() == 0 ? first.clearResult() : first).build());
    children.addAll(entry.getFollowingList());
    return children;
  }

  private static Command buildStart(
      Run run, StartChildEntry child, long deliveryId, LogContext context) {
    long instanceId = run.record.getInstanceId();
    var start =
        StartRun.newBuilder()
            .setWorkflow(child.getWorkflow())
            .setInput(Outbox.markOwnPayload(run, child.getInput(), context))
            .addAllLabels(child.getLabelsList())
            .setRequestToken(Identifiers.computeDeliveryToken(instanceId, deliveryId))
            .setParentRunId(run.runId)
            .setParentInstanceId(instanceId);
    if (context.rules().derivesInstanceIds()) {
      start
          .setParentGeneration(run.record.getGeneration())
          .setInstanceId(Children.computeNextInstanceId(run, child.getRunId()));
    }
    context.deliveries().addressChildStart(start, getStamp(run, child));
    KeySchemes.setInheritedScheme(start, run, context);
    RestoredVersions.addOrigin(start, run.record, context.policy());
    return Command.newBuilder().setRunId(child.getRunId()).setStart(start).build();
  }
}
