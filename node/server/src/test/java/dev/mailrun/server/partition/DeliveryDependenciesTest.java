package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.QueryResult;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** So {@code Fork} refuses copies that may be from the switch to version 3. */
  @ParameterizedTest
  @CsvSource({"2, 3", "3, 2"})
  void deliveryWithOneSideAtVersion2LeavesNoDependency(int senderVersion, int receiverVersion) {
    var policy = PartitionPolicy.newBuilder();
    CommandBatch header = CommandBatch.getDefaultInstance();
    var sender = new DeliveryDependencies(ByteString.EMPTY);
    var receiver = new DeliveryDependencies(ByteString.EMPTY);
    sender.beginEntry(header, policy.setStateMachineVersion(senderVersion).build(), 1);
    receiver.beginEntry(header, policy.setStateMachineVersion(receiverVersion).build(), 1);
    var receiverCopy = new DeliveryDependencies(receiver.encodeMetadata());

    receiver.beginEntry(header, policy.build(), 2);
    receiver.recordDelivery(sender.addPosition(Command.getDefaultInstance(), 0));
    CommandResult answer = receiver.addPosition(CommandResult.getDefaultInstance(), 7);
    sender.recordCompletion(CompleteDelivery.newBuilder().setResult(answer).build());
    sender.beginEntry(header, policy.setStateMachineVersion(3).build(), 3);

    policy.setSettingsRevision(1L << 32);
    assertThat(sender.isUnverified(policy.build())).isFalse();
    assertThat(receiverCopy.isUnverified(policy.build())).isFalse();
  }

  /** Otherwise a fork could have a send that is bound to a run which it lacks. */
  @Test
  void forkMustVerifyALookup() {
    var policy = PartitionPolicy.newBuilder().setStateMachineVersion(4);
    var receiver = new DeliveryDependencies(ByteString.EMPTY);
    var sender = new DeliveryDependencies(ByteString.EMPTY);
    receiver.beginEntry(CommandBatch.getDefaultInstance(), policy.build(), 1);
    var answer = QueryResult.newBuilder().setReceiver(CommandResult.getDefaultInstance()).build();
    sender.beginEntry(CommandBatch.getDefaultInstance(), policy.build(), 2);
    sender.recordCompletion(
        CompleteDelivery.newBuilder()
            .setReceiver(receiver.addPosition(answer, 7).getReceiver())
            .build());

    assertThat(sender.findDependency(0)).isEqualTo(Map.entry(7, 1_000L));
  }

  @Test
  void forkMustVerifyADelivery() {
    var policy = PartitionPolicy.newBuilder().setStateMachineVersion(3);

    var receiver = new DeliveryDependencies(ByteString.EMPTY);
    var sender = new DeliveryDependencies(ByteString.EMPTY);
    receiver.beginEntry(CommandBatch.getDefaultInstance(), policy.build(), 1);
    CommandResult answer = receiver.addPosition(CommandResult.getDefaultInstance(), 0);
    sender.beginEntry(CommandBatch.getDefaultInstance(), policy.build(), 2);
    sender.recordCompletion(CompleteDelivery.newBuilder().setResult(answer).build());

    policy.setSettingsRevision(1L << 32);
    assertThat(sender.isUnverified(policy.build())).isTrue();
  }
}
