package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;

/** Factories for the parts of commands. */
public final class Commands {
  private Commands() {}

  public static Payload createPayload(String text) {
    return Payload.newBuilder().setData(ByteString.copyFromUtf8(text)).build();
  }

  public static StartRun.Builder createStart(String workflow) {
    return StartRun.newBuilder().setWorkflow(workflow).setInput(createPayload("input"));
  }

  public static SendEvent.Builder createSend(String name, String referenceId) {
    return SendEvent.newBuilder()
        .setName(name)
        .setReferenceId(referenceId)
        .setPayload(createPayload("payload of " + referenceId));
  }

  public static WaitEntry.Builder createWait(String... names) {
    return WaitEntry.newBuilder().addAllNames(List.of(names));
  }

  public static HistoryEntry createEntry(WaitEntry.Builder wait) {
    return HistoryEntry.newBuilder().setWait(wait).build();
  }

  public static HistoryEntry createStep(String name, String result) {
    return HistoryEntry.newBuilder()
        .setStep(StepEntry.newBuilder().setName(name).setResult(createPayload(result)))
        .build();
  }

  public static CommitTask.Builder createCommit(HistoryEntry... entries) {
    return CommitTask.newBuilder().addAllEntries(List.of(entries));
  }

  public static HistoryEntry createDecodeFailure(long sequence) {
    return HistoryEntry.newBuilder()
        .setMarker(
            MarkerEntry.newBuilder()
                .setKind(MARKER_KIND_DECODE_FAILURE)
                .setValue(sequence)
                .setFailure(Failure.newBuilder().setMessage("unknown currency")))
        .build();
  }
}
