package dev.mailrun.cli.compatibility;

import static dev.mailrun.cli.compatibility.FixtureWorkflows.AMOUNT;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.NOTE;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.define;

import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The handlers that use the features of 0.4.0. Like {@link FixtureWorkflows}, they never change.
 */
final class FeatureWorkflows {
  /** Claims the key "key/" + its run ID, and then answers amounts. */
  private static final WorkflowDefinition<Integer> HOLDER =
      define(
          "holder",
          (context, _) -> {
            context.claimKey("key/" + context.runId());
            return answerAmounts(context);
          });

  /** Subscribes to the key "container", refuses notes if its input is 1, and answers amounts. */
  private static final WorkflowDefinition<Integer> SUBSCRIBER =
      define(
          "subscriber",
          (context, input) -> {
            if (input == 1) {
              context.closeEventAt(NOTE, Instant.ofEpochMilli(1));
            }
            context.subscribe("container");
            return answerAmounts(context);
          });

  /** Starts a child that ends with it, and answers amounts. */
  private static final WorkflowDefinition<Integer> PARENT =
      define(
          "parent",
          (context, _) -> {
            context.startChild(
                new ChildRequest(context.runId() + "-child", "sum", 0)
                    .withLabels(Map.of("customer", "acme"))
                    .withParentClosePolicy(ParentClosePolicy.TERMINATE),
                Integer.class);
            return answerAmounts(context);
          });

  /** The bookings of these runs succeed in the build that writes a fixture. */
  static final Set<String> REPAIRED_RUN_IDS = ConcurrentHashMap.newKeySet();

  static final List<WorkflowDefinition<?>> WRITER_BUILD =
      createBuild(REPAIRED_RUN_IDS::contains, 0.0001);
  static final List<WorkflowDefinition<?>> LATER_BUILD = createBuild(_ -> true, 1_000);

  private FeatureWorkflows() {}

  private static List<WorkflowDefinition<?>> createBuild(
      Predicate<String> isBookable, double bookingsPerSecond) {
    WorkflowDefinition<Integer> booking =
        define(
            "booking",
            (context, _) -> {
              int amount = context.waitFor(AMOUNT).payload();
              return context.step(
                  "book",
                  Integer.class,
                  step -> {
                    if (!isBookable.test(step.runId())) {
                      throw new TerminalException("declined");
                    }
                    return amount;
                  });
            });
    var options =
        StepOptions.DEFAULT.withRateLimit("dhl", bookingsPerSecond).withConcurrencyLimit("dhl", 5);
    WorkflowDefinition<Integer> limited =
        define(
            "limited",
            (context, input) ->
                context.step("quote", Integer.class, options, _ -> input)
                    + context.step("book", Integer.class, options, _ -> input));
    return List.of(HOLDER, SUBSCRIBER, PARENT, booking, limited);
  }

  /** Replies to each amount with a transcript of all so far, and returns that after a 0. */
  private static String answerAmounts(WorkflowContext context) {
    var transcript = new StringBuilder(context.headers().toString());
    while (true) {
      Received<Integer> amount = context.waitFor(AMOUNT);
      if (amount.payload() == 0) {
        return transcript.toString();
      }
      transcript.append(
          " %d%s@%s".formatted(amount.payload(), amount.headers(), amount.key().orElse("")));
      context.setLabel("amount", amount.payload().toString());
      amount.reply(transcript.toString());
    }
  }
}
