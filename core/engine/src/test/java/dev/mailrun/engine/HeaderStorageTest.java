package dev.mailrun.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.WaitEntry;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Headers stay with their payloads through sealing, the archive and backups, and end with them. */
class HeaderStorageTest extends EngineTestBase {
  private static final int EVENT_COUNT = 300;

  @Test
  void headersSurviveSealingArchivingAndARestore() {
    for (int sequence = 1; sequence <= EVENT_COUNT; sequence++) {
      run.openWait(WaitEntry.newBuilder().addNames("scan"));
      run.send(
          createSend(
              "scan-" + sequence, String.valueOf(sequence), sequence % 50 == 0 ? 9_000 : 20));
    }
    partition.runBackgroundWork();
    checkHeaders(run);

    run.complete();
    partition.runBackgroundWork();
    checkHeaders(run);

    TestPartition restored = mode.createPartition();
    restored.restoreRows(partition.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);
    checkHeaders(restored.getRun(run.runId()));
  }

  @Test
  void aDuplicateWithOtherHeadersIsNoConflict() {
    run.send(createSend("scan", "first", 1));
    CommandResult result = run.send(createSend("scan", "second", 1));
    assertThat(result.getCode()).isEqualTo(ResultCode.RESULT_CODE_DUPLICATE);
    assertThat(result.getConflict()).isFalse();
    assertThat(HeaderMaps.getHeaders(run.getEvent(1).getPayload())).containsEntry("trace", "first");
  }

  @Test
  void headersCountInTheQuota() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(1_500));
    assertThat(run.send(createSend("a", "v".repeat(900), 1)).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_ACCEPTED);
    assertThat(run.send(createSend("b", "v".repeat(900), 1)).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_QUOTA_EXCEEDED);
  }

  private static SendEvent.Builder createSend(String referenceId, String trace, int sizeBytes) {
    Payload payload =
        Payload.newBuilder().setData(ByteString.copyFrom(new byte[sizeBytes])).build();
    return SendEvent.newBuilder()
        .setName("scan")
        .setReferenceId(referenceId)
        .setPayload(HeaderMaps.addToPayload(payload, Map.of("trace", trace)));
  }

  private static void checkHeaders(TestRun run) {
    for (int sequence = 1; sequence <= EVENT_COUNT; sequence += 7) {
      assertThat(HeaderMaps.getHeaders(run.getEvent(sequence).getPayload()))
          .isEqualTo(Map.of("trace", String.valueOf(sequence)));
    }
    assertThat(
            run.readHistory().stream().flatMap(entry -> entry.getWait().getEventsList().stream()))
        .hasSize(EVENT_COUNT)
        .allMatch(
            event ->
                String.valueOf(event.getSequence())
                    .equals(HeaderMaps.getHeaders(event.getPayload()).get("trace")));
  }
}
