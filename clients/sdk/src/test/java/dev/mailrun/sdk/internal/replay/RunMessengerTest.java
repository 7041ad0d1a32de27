package dev.mailrun.sdk.internal.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RunMessengerTest implements TaskOwner {
  private Decision decision;

  @Test
  void sendWithAnUnknownResultIsNoRefusal() {
    HistoryEntry.Builder entry = HistoryEntry.newBuilder();
    entry
        .getSendEventBuilder()
        .setRunId("receiver")
        .setName("a")
        .setResult(ResultCode.RESULT_CODE_UNKNOWN);
    Workflow<Void, String> handler =
        (context, input) -> {
          try {
            return "sequence " + context.send("receiver", EventKey.of("a", String.class), "");
          } catch (TerminalException e) {
            return e.getClass().getSimpleName();
          }
        };

    replayEntry(entry, handler);

    assertThat(decision.commands().getLast().getCommit().getComplete().getData().toStringUtf8())
        .isEqualTo("\"TerminalException\"");
  }

  private void replayEntry(HistoryEntry.Builder entry, Workflow<Void, String> handler) {
    new HandlerExecution(
            WorkflowDefinition.of("test", Void.class, handler),
            HandlerEnvironment.createInline(() -> 0, new Random(1)),
            getTask(),
            new HistorySlice(List.of(entry.build()), 1, false),
            this)
        .run();
  }

  @Override
  public Task getTask() {
    return Task.newBuilder().setRunId("run").setStateMachineVersion(3).setHistoryLength(1).build();
  }

  @Override
  public boolean isOwned() {
    return true;
  }

  @Override
  public void onDecision(Decision decision) {
    this.decision = decision;
  }
}
