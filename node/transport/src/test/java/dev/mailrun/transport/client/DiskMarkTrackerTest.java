package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.DiskMark;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskMarkTrackerTest {
  private static final int NODE_ID = 1;
  private static final int PEER_ID = 2;

  private final DiskMarkTracker tracker = new DiskMarkTracker();

  @Test
  void peerCannotReplaceTheMarkOfAnotherIncarnation() {
    for (int incarnationId = 1; incarnationId <= 10; incarnationId++) {
      recordFromPeer(createMark(incarnationId, 100));
    }
    recordFromPeer(createMark(1, 200));
    recordFromPeer(createMark(1, 150));

    assertThat(tracker.describeMarks(NODE_ID, 0).getMarksList())
        .containsExactly(
            createMark(1, 200), createMark(8, 100), createMark(9, 100), createMark(10, 100));
    assertThat(tracker.describeMarks(NODE_ID, 0).getUninterrupted()).isFalse();
  }

  @Test
  void ownMarkOfANodeReplacesThatOfItsClone() {
    recordFromNode(createMark(9, 900));
    recordFromNode(createMark(1, 100));

    assertThat(tracker.describeMarks(NODE_ID, 0).getMarksList())
        .containsExactly(createMark(1, 100));
  }

  @Test
  void markIsUninterruptedWhileTheClientKeepsDialingItsNode() {
    recordFromNode(createMark(1, 100));
    tracker.recordLastFrame(NODE_ID, SECONDS.toNanos(60));
    for (int seconds = 64; seconds < 600; seconds += 4) {
      tracker.recordConnectionAttempt("node", SECONDS.toNanos(seconds));
    }
    assertThat(tracker.describeMarks(NODE_ID, SECONDS.toNanos(600)).getUninterrupted()).isTrue();
    assertThat(tracker.describeMarks(NODE_ID, SECONDS.toNanos(600)).getUninterrupted())
        .as("after a connection that delivered no new mark")
        .isFalse();
  }

  @Test
  void markIsInterruptedOnceTheClientStopsDialingItsNode() {
    recordFromNode(createMark(1, 100));
    tracker.recordConnectionAttempt("peer", SECONDS.toNanos(4));
    tracker.recordConnectionAttempt("node", SECONDS.toNanos(8));

    assertThat(tracker.describeMarks(NODE_ID, SECONDS.toNanos(8)).getUninterrupted()).isFalse();
  }

  private void recordFromNode(DiskMark mark) {
    tracker.recordMarks(NODE_ID, "node", List.of(mark), 0);
  }

  private void recordFromPeer(DiskMark mark) {
    tracker.recordMarks(PEER_ID, "peer", List.of(mark), 0);
  }

  private static DiskMark createMark(long incarnationId, long position) {
    return DiskMark.newBuilder()
        .setNodeId(NODE_ID)
        .setIncarnationId(incarnationId)
        .setPosition(position)
        .build();
  }
}
