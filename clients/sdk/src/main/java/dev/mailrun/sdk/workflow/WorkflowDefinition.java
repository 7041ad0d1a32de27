package dev.mailrun.sdk.workflow;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.Names;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.TypeToken;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A named workflow that a worker hosts. Events that are unread when a run closes become dead
 * letters, unless the definition discards them or names a follow-up workflow.
 *
 * @param followUpWorkflow the workflow that receives unread events, or null
 * @param discardedEventNames the event names that are discarded if unread
 * @param codec converts the input, events, step results and result
 * @param assumptions tests, by its ID, whether each assumption is true of a run
 * @param parksOnFailure whether a run that would fail is parked instead
 * @param <I> the input type
 */
public record WorkflowDefinition<I>(
    String name,
    TypeToken<I> inputType,
    Workflow<I, ?> handler,
    @Nullable String followUpWorkflow,
    List<String> discardedEventNames,
    PayloadCodec codec,
    Map<ReplayAssumption, Predicate<String>> assumptions,
    boolean parksOnFailure) {

  /** Validates the names. */
  public WorkflowDefinition {
    Names.requireValid("workflow name", name);
    if (followUpWorkflow != null) {
      Names.requireValid("followUpWorkflow", followUpWorkflow);
    }
    discardedEventNames = List.copyOf(discardedEventNames);
    assumptions = Map.copyOf(assumptions);
  }

  /** Creates a definition without assumptions. */
  public WorkflowDefinition(
      String name,
      TypeToken<I> inputType,
      Workflow<I, ?> handler,
      @Nullable String followUpWorkflow,
      List<String> discardedEventNames,
      PayloadCodec codec) {
    this(name, inputType, handler, followUpWorkflow, discardedEventNames, codec, Map.of(), false);
  }

  /** Defines a workflow. Use {@code Void.class} as {@code inputType} to ignore the input. */
  public static <I> WorkflowDefinition<I> of(
      String name, Class<I> inputType, Workflow<I, ?> handler) {
    return of(name, TypeToken.of(inputType), handler);
  }

  /** Defines a workflow with a generic input type. */
  public static <I> WorkflowDefinition<I> of(
      String name, TypeToken<I> inputType, Workflow<I, ?> handler) {
    return new WorkflowDefinition<>(
        name, inputType, handler, null, List.of(), JacksonCodec.DEFAULT);
  }

  /** Replaces the handler, for example by one that wraps {@link #handler}. */
  public WorkflowDefinition<I> withHandler(Workflow<I, ?> newHandler) {
    return new WorkflowDefinition<>(
        name,
        inputType,
        newHandler,
        followUpWorkflow,
        discardedEventNames,
        codec,
        assumptions,
        parksOnFailure);
  }

  /** Replaces the default codec. {@code newCodec} must read what live runs have recorded. */
  public WorkflowDefinition<I> withCodec(PayloadCodec newCodec) {
    return new WorkflowDefinition<>(
        name,
        inputType,
        handler,
        followUpWorkflow,
        discardedEventNames,
        newCodec,
        assumptions,
        parksOnFailure);
  }

  /** Forwards the unread events of a closed run to a new run of {@code workflow}. */
  public WorkflowDefinition<I> forwardUnreadTo(String workflow) {
    return new WorkflowDefinition<>(
        name,
        inputType,
        handler,
        workflow,
        discardedEventNames,
        codec,
        assumptions,
        parksOnFailure);
  }

  /** Discards unread events of {@code keys}. This takes precedence over the follow-up workflow. */
  public WorkflowDefinition<I> discardUnread(EventKey<?>... keys) {
    List<String> names = Arrays.stream(keys).map(EventKey::name).toList();
    return new WorkflowDefinition<>(
        name, inputType, handler, followUpWorkflow, names, codec, assumptions, parksOnFailure);
  }

  /**
   * States that {@code assumption} is true of the runs whose IDs match {@code runIds}, so that
   * those that have parked for it go on. A false one can repeat or skip a step.
   */
  public WorkflowDefinition<I> withAssumption(
      ReplayAssumption assumption, Predicate<String> runIds) {
    var merged = new HashMap<>(assumptions);
    merged.merge(assumption, runIds, Predicate::or);
    return new WorkflowDefinition<>(
        name,
        inputType,
        handler,
        followUpWorkflow,
        discardedEventNames,
        codec,
        merged,
        parksOnFailure);
  }

  /**
   * Parks a run that would fail, so that its mailbox stays open and it keeps its keys. Resuming it
   * gives its failed step new attempts, unless that step is at-most-once or the handler has gone on
   * after it. A run whose cancellation was requested still fails.
   */
  public WorkflowDefinition<I> parkOnFailure() {
    return new WorkflowDefinition<>(
        name, inputType, handler, followUpWorkflow, discardedEventNames, codec, assumptions, true);
  }
}
