package dev.mailrun.engine.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResultCode;

/** Delivers the messages of {@code run} within its own partition. */
public abstract class DeliveryTestBase extends EngineTestBase {
  protected static final long RETENTION_MILLIS = PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();

  protected ResultCode deliverAndGetResult() {
    run.deliverNext();
    return run.readHistory().getLast().getSendEvent().getResult();
  }

  protected Command deliverAndGetAttempt() {
    Command attempt = run.getNextDelivery().command();
    run.deliverNext();
    return attempt;
  }

  protected void closeAndPurge(TestRun target) {
    target.complete();
    partition.now += RETENTION_MILLIS;
    partition.runBackgroundWork();
    assertThat(target.exists()).isFalse();
  }
}
