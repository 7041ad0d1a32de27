package dev.mailrun.cluster.time;

import static dev.mailrun.cluster.time.SteadyClock.NANOS_PER_MILLI;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_INTERRUPTED;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_SYNCHRONIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.cluster.wire.ClockStatus;
import org.junit.jupiter.api.Test;

class PeerSampleTest {
  private final PeerSample slowSample = createSample(100, CLOCK_STATUS_SYNCHRONIZED);

  @Test
  void slowReplyKeepsTheBoundsOfAFasterOne() {
    OffsetRange range =
        slowSample.narrow(createSample(1, CLOCK_STATUS_SYNCHRONIZED)).steadyOffset();

    assertThat(range.upper() - range.lower()).isLessThan(5 * NANOS_PER_MILLI);
  }

  @Test
  void slowReplyKeepsTheWallClockBoundsOfAFasterOne() {
    OffsetRange range = slowSample.narrow(createSample(1, CLOCK_STATUS_SYNCHRONIZED)).wallOffset();

    assertThat(range.upper() - range.lower()).isLessThan(5 * NANOS_PER_MILLI);
  }

  @Test
  void boundsOfAnInterruptedClockAreNotKept() {
    assertThat(slowSample.narrow(createSample(1, CLOCK_STATUS_INTERRUPTED))).isEqualTo(slowSample);
  }

  private static PeerSample createSample(long roundTripMillis, ClockStatus status) {
    ClockMessage reply = ClockMessage.newBuilder().setStatus(status).build();
    return PeerSample.fromReply(reply, roundTripMillis * NANOS_PER_MILLI);
  }
}
