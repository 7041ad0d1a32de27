package dev.mailrun.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.HardState;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.proto.LogRecord;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.wal.WalRecovery;
import dev.mailrun.storage.wal.WalSettings;
import dev.mailrun.storage.wal.WriteAheadLog;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Checks that each field survives a power loss. Random faults rarely reveal a forgotten vote: the
 * voter has to restart between the requests of two candidates in one term.
 */
class DurableGroupStateTest {
  private static final int GROUP_ID = 7;

  private final DurableGroupState state = new DurableGroupState(GROUP_ID, Trust.TRUSTED);

  @Test
  void confirmationCoversTheChildOfASplitThatArrivedBeforeTheVerification() {
    state.lowerTrust(Trust.UNVERIFIED);
    state.resetLog(10, 1);
    state.setHardState(new HardState(1, 0, Trust.TRUSTED));
    DurableGroupState earlierChild = state.createChild(8, 10);
    assertThat(earlierChild.getTrust()).isEqualTo(Trust.UNVERIFIED);

    state.confirmIntact();
    earlierChild.confirmIntact();

    assertThat(earlierChild.getTrust()).isEqualTo(Trust.TRUSTED);
    assertThat(state.createChild(9, 10).getTrust()).isEqualTo(Trust.TRUSTED);
  }

  @Test
  void confirmationDoesNotCoverTheChildOfAForkedReplica() {
    state.acceptLoss();
    state.resetLog(10, 1);
    state.setHardState(new HardState(1, 0, Trust.TRUSTED));
    state.confirmIntact();
    DurableGroupState child = state.createChild(8, 10);
    child.confirmIntact();

    assertThat(child.getTrust()).isEqualTo(Trust.UNVERIFIED);
  }

  @Test
  void termAndVoteSurviveAPowerLoss() {
    state.setHardState(new HardState(5, 2, Trust.TRUSTED));

    assertThat(writeAndRecover().getHardState()).isEqualTo(new HardState(5, 2, Trust.TRUSTED));
  }

  @Test
  void suspectFlagSurvivesAPowerLoss() {
    state.setTrust(Trust.LOST);

    assertThat(writeAndRecover().isSuspect()).isTrue();
  }

  @Test
  void entriesAndTheCommitIndexSurviveAPowerLoss() {
    appendEntries(3);
    state.advanceCommitIndex(2);

    DurableGroupState recovered = writeAndRecover();

    assertThat(recovered.getCommitIndex()).isEqualTo(2);
    assertThat(recovered.log.getCachedEntries(1, Integer.MAX_VALUE))
        .hasSize(3)
        .isEqualTo(state.log.getCachedEntries(1, Integer.MAX_VALUE));
  }

  @Test
  void indexOfTheLastRecoverySurvivesAPowerLoss() {
    state.setTrust(Trust.LOST);
    appendEntries(3);
    state.setTrust(Trust.TRUSTED);

    DurableGroupState recovered = writeAndRecover();

    assertThat(recovered.createChild(2, 3).getTrust()).isEqualTo(Trust.LOST);
    assertThat(recovered.createChild(2, 4).isSuspect()).isFalse();
  }

  @Test
  void slotsOfADiscardedStateSurviveAPowerLoss() {
    state.onStateDiscarded(new SlotRange(0, 100), 0);

    assertThat(writeAndRecover().provesNeverHosted(new SlotRange(50, 100))).isTrue();
  }

  private void appendEntries(int count) {
    for (int index = 1; index <= count; index++) {
      state.log.append(
          new Entry(index, 1, Entry.Type.COMMAND, ByteString.copyFromUtf8("" + index)));
    }
  }

  private DurableGroupState writeAndRecover() {
    var disk = new MemoryDisk();
    var random = new SplittableRandom(1);
    WriteAheadLog wal =
        WalRecovery.replay(disk, (_, _) -> {})
            .openLog(new WalSettings(16 << 10, 2), Runnable::run, random);
    var batch = new RecordBatch(wal.getEndPosition());
    state.writeTo(batch);
    batch.appendTo(wal);
    disk.losePower(random);

    var recovered = new DurableGroupState(GROUP_ID, Trust.TRUSTED);
    WalRecovery.replay(
        disk,
        (position, data) ->
            recovered.replay(position, Records.parse(LogRecord.parser(), data).getGroup()));
    return recovered;
  }
}
