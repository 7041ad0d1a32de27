package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.PartitionPolicy;
import org.junit.jupiter.api.Test;

class DeliveryDependenciesTest {
  @Test
  void forkFromBeforeVersion3NeedsNoVerificationIfAReceiverSwitchesFirst() {
    var dependencies = new DeliveryDependencies(ByteString.EMPTY);
    var policy = PartitionPolicy.newBuilder().setSettingsRevision(1L << 32);
    CommandBatch header = CommandBatch.getDefaultInstance();
    dependencies.beginEntry(header, policy.setStateMachineVersion(2).build(), 1);
    dependencies.recordCompletion(
        CompleteDelivery.newBuilder()
            .setResult(CommandResult.newBuilder().setLogPosition(7))
            .build());

    dependencies.beginEntry(header, policy.setStateMachineVersion(3).build(), 2);

    assertThat(dependencies.isUnverified(policy.build())).isFalse();
  }
}
