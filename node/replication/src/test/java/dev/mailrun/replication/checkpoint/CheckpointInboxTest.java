package dev.mailrun.replication.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.proto.Checkpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointInboxTest {
  private final CheckpointInbox inbox = new CheckpointInbox(ReplicationSettings.DEFAULT.apply(), 0);

  @Test
  void slowFollowerExecutesOnlyUpToTheOldestCheckpoint() {
    for (long index = 100; index < 2_000; index += 10) {
      inbox.add(createCheckpoint(index, index + 10));
    }

    assertThat(inbox.findNext(50)).isNull();
    inbox.limitBacklog(50, 2_000, Integer.MAX_VALUE, SECONDS.toNanos(10));

    assertThat(inbox.getExecutionLimit()).isEqualTo(100);
    assertThat(inbox.findNext(100)).isEqualTo(createCheckpoint(100, 110));
  }

  @Test
  void followerExecutesWhenTheQueuedCheckpointDoesNotCommit() {
    inbox.add(createCheckpoint(100, 110));

    inbox.limitBacklog(100, 105, 1, SECONDS.toNanos(10));

    assertThat(inbox.getExecutionLimit()).isEqualTo(105);
  }

  @Test
  void lateCheckpointEndsTheExecutionOfABacklog() {
    inbox.limitBacklog(100, 2_000, Integer.MAX_VALUE, SECONDS.toNanos(1));
    assertThat(inbox.getExecutionLimit()).isEqualTo(2_000);

    inbox.add(createCheckpoint(110, 120));

    assertThat(inbox.findNext(105)).isNull();
    assertThat(inbox.getExecutionLimit()).isEqualTo(110);
  }

  @Test
  void consecutiveCheckpointsEndAtTheLimitAndAtAGap() {
    List.of(100, 110, 120, 140).forEach(index -> inbox.add(createCheckpoint(index, index + 10L)));

    assertThat(inbox.takeConsecutive(next -> next.getIndex() <= 125, 0))
        .extracting(Checkpoint::getIndex)
        .containsExactly(110L, 120L);
    assertThat(inbox.takeConsecutive(_ -> true, 0))
        .extracting(Checkpoint::getIndex)
        .containsExactly(130L);
  }

  private static Checkpoint createCheckpoint(long previousIndex, long index) {
    return Checkpoint.newBuilder().setPreviousIndex(previousIndex).setIndex(index).build();
  }
}
