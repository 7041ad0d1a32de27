package dev.mailrun.server.limit;

import static dev.mailrun.server.limit.LimitLedger.MAX_HORIZON_NANOS;
import static dev.mailrun.server.limit.LimitLedger.MAX_POLL_NANOS;
import static dev.mailrun.server.limit.LimitLedger.REQUESTER_LEASE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.PermitBounds;
import dev.mailrun.protocol.PermitGrant;
import dev.mailrun.protocol.StepLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LimitLedgerTest {
  private static final StepLimit RATE =
      StepLimit.newBuilder().setName("a").setPerSecond(10).build();
  private static final StepLimit COUNT = StepLimit.newBuilder().setName("a").setCount(2).build();
  private static final PermitBounds MAX_BOUNDS =
      PermitBounds.newBuilder()
          .setHorizonNanos(MAX_HORIZON_NANOS)
          .setValidityNanos(PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS)
          .build();
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final Map<String, PermitGrant> grantsByRequester = new HashMap<>();
  private final List<PermitBounds> proposals = new ArrayList<>();
  private PermitBounds appliedBounds = PermitBounds.getDefaultInstance();
  private LimitLedger ledger = createLedger(COUNT);
  private long nowNanos;

  private LimitLedger createLedger(StepLimit limit) {
    return new LimitLedger(limit, 0, new LoggedBounds(() -> appliedBounds, proposals::add, 0));
  }

  private static AcquirePermits.Builder createRequest(
      StepLimit limit, String requesterId, long sequence, Long... queueTimes) {
    return AcquirePermits.newBuilder()
        .setLimit(limit)
        .setRequesterId(requesterId)
        .setSequence(sequence)
        .addAllQueueTimes(List.of(queueTimes));
  }

  private void submitRequest(AcquirePermits.Builder request) {
    ledger.addRequest(
        request.build(),
        nowNanos,
        grant -> grantsByRequester.put(request.getRequesterId(), grant.build()));
    ledger.issuePermits(nowNanos);
  }

  private void advanceTo(long timeNanos) {
    nowNanos = timeNanos;
    ledger.issuePermits(nowNanos);
  }

  private int takePermitCount(String requesterId) {
    PermitGrant grant = grantsByRequester.remove(requesterId);
    return grant == null ? 0 : grant.getPermitCount();
  }

  @Test
  void newLeaderStartsAfterItsPredecessorsHorizonAndServesTheOldestRunsFirst() {
    appliedBounds = MAX_BOUNDS;
    ledger = createLedger(RATE);
    submitRequest(createRequest(RATE, "new", 1, 20L, 40L));
    submitRequest(createRequest(RATE, "old", 1, 10L, 30L));
    advanceTo(MAX_POLL_NANOS - 1);
    assertThat(grantsByRequester).isEmpty();
    submitRequest(createRequest(RATE, "new", 2, 20L, 40L));
    submitRequest(createRequest(RATE, "old", 2, 10L, 30L));
    advanceTo(MAX_HORIZON_NANOS + 3 * INTERVAL_NANOS / 2);

    // The predecessor's permits may have had the longest validity.
    long gapNanos = INTERVAL_NANOS * 3 / 2;
    long firstNanos = MAX_HORIZON_NANOS + gapNanos - (MAX_POLL_NANOS - 1);
    assertThat(grantsByRequester.get("old").getStartOffsetsNanosList()).containsExactly(firstNanos);
    assertThat(grantsByRequester.get("new").getStartOffsetsNanosList())
        .containsExactly(firstNanos + gapNanos);
  }

  @Test
  void newLeaderOfNearbyRequestersPausesOnlyForTheLeastHorizon() {
    ledger = createLedger(RATE);
    submitRequest(createRequest(RATE, "a", 1, 1L, 2L, 3L));
    advanceTo(LimitLedger.MIN_HORIZON_NANOS + INTERVAL_NANOS);

    assertThat(grantsByRequester.get("a").getStartOffsetsNanosList())
        .containsExactly(nowNanos, nowNanos + INTERVAL_NANOS);
    assertThat(proposals).isEmpty();
  }

  @Test
  void longerValidityIsUsedOnlyOnceTheLogHasIt() {
    ledger = createLedger(RATE);
    advanceTo(SECONDS.toNanos(1));
    long validityNanos = MILLISECONDS.toNanos(300);

    submitRequest(createRequest(RATE, "a", 1, 1L).setRequiredValidityNanos(validityNanos));
    assertThat(grantsByRequester.get("a").getValiditiesNanosList())
        .containsExactly(PermitValidity.DEFAULT_VALIDITY_NANOS);

    appliedBounds = proposals.getLast();
    advanceTo(nowNanos + INTERVAL_NANOS);
    submitRequest(createRequest(RATE, "a", 2, 1L));
    assertThat(grantsByRequester.get("a").getValiditiesNanosList()).containsExactly(validityNanos);
  }

  @Test
  void boundsAreLoweredAfterTheirPermitsHavePassedAndNotUsedFromThatProposalOn() {
    appliedBounds = MAX_BOUNDS;
    var bounds = new LoggedBounds(() -> appliedBounds, proposals::add, 0);
    long delayNanos = LoggedBounds.LOWERING_DELAY_NANOS;
    bounds.requestBounds(0, 0, delayNanos - 1);
    assertThat(proposals).isEmpty();

    bounds.requestBounds(0, 0, delayNanos);
    bounds.requestBounds(
        MAX_HORIZON_NANOS, PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS, delayNanos + 1);

    assertThat(proposals).containsExactly(PermitBounds.getDefaultInstance());
    assertThat(bounds.getHorizonNanos()).isEqualTo(LimitLedger.MIN_HORIZON_NANOS);
    assertThat(bounds.getValidityNanos()).isEqualTo(PermitValidity.DEFAULT_VALIDITY_NANOS);
  }

  @Test
  void longPermitKeepsItsBoundsAndItsLedger() {
    long validityNanos = SECONDS.toNanos(10);
    appliedBounds = PermitBounds.newBuilder().setValidityNanos(validityNanos).build();
    new LoggedBounds(() -> appliedBounds, proposals::add, 0).requestBounds(0, 0, validityNanos);
    assertThat(proposals).isEmpty();

    ledger = createLedger(RATE);
    advanceTo(SECONDS.toNanos(100));
    submitRequest(createRequest(RATE, "a", 1, 1L).setRequiredValidityNanos(validityNanos));
    advanceTo(nowNanos + validityNanos);
    assertThat(ledger.isIdle(nowNanos)).isFalse();
    advanceTo(nowNanos + SECONDS.toNanos(2));
    assertThat(ledger.isIdle(nowNanos)).isTrue();
  }

  @Test
  void idleTimeAccumulatesNoPermits() {
    ledger = createLedger(RATE);
    advanceTo(SECONDS.toNanos(100));
    submitRequest(createRequest(RATE, "a", 1, 1L, 2L, 3L, 4L, 5L));

    assertThat(grantsByRequester.get("a").getStartOffsetsNanosList())
        .containsExactly(0L, INTERVAL_NANOS);
  }

  @Test
  void distantRequesterGetsStartTimesThatFollowTheAnswerAndCoverTheNextRoundTrip() {
    appliedBounds = MAX_BOUNDS;
    ledger = createLedger(RATE);
    advanceTo(SECONDS.toNanos(100));

    submitRequest(
        createRequest(RATE, "a", 1, 1L, 2L, 3L, 4L, 5L).setRoundTripNanos(2 * INTERVAL_NANOS));

    assertThat(grantsByRequester.get("a").getStartOffsetsNanosList())
        .containsExactly(2 * INTERVAL_NANOS, 3 * INTERVAL_NANOS, 4 * INTERVAL_NANOS);
  }

  @Test
  void newLeaderCountsThePermitsThatAreRenewedWithinOneLease() {
    submitRequest(createRequest(COUNT, "waiter", 1, 1L, 2L));
    advanceTo(REQUESTER_LEASE_NANOS - 1);
    assertThat(takePermitCount("waiter")).isZero();

    submitRequest(createRequest(COUNT, "holder", 7).setHeldCount(1));
    advanceTo(REQUESTER_LEASE_NANOS);
    submitRequest(createRequest(COUNT, "waiter", 2, 1L, 2L));
    assertThat(takePermitCount("waiter")).isEqualTo(1);
  }

  @Test
  void permitsInTransitCountUntilTheRequesterHasTheirAnswer() {
    advanceTo(REQUESTER_LEASE_NANOS);
    submitRequest(createRequest(COUNT, "a", 1, 1L, 2L));
    submitRequest(createRequest(COUNT, "a", 2).setUnansweredSequence(1));
    submitRequest(createRequest(COUNT, "b", 1, 3L, 4L));
    assertThat(takePermitCount("b")).isZero();

    submitRequest(createRequest(COUNT, "a", 3).setHeldCount(1));
    assertThat(takePermitCount("b")).isEqualTo(1);

    submitRequest(createRequest(COUNT, "a", 2));
    assertThat(ledger.getStatus().getUsedCount()).isEqualTo(2);
  }

  @Test
  void silentRequesterLosesItsPermitsWithItsLease() {
    advanceTo(REQUESTER_LEASE_NANOS);
    submitRequest(createRequest(COUNT, "lost", 1, 1L, 2L));
    advanceTo(2 * REQUESTER_LEASE_NANOS - 1);
    submitRequest(createRequest(COUNT, "b", 1, 3L, 4L));
    assertThat(takePermitCount("b")).isZero();

    advanceTo(2 * REQUESTER_LEASE_NANOS);
    assertThat(takePermitCount("b")).isEqualTo(2);
  }

  @Test
  void latestStatedValueApplies() {
    StepLimit raised = COUNT.toBuilder().setCount(5).build();
    submitRequest(createRequest(raised, "a", 1).setStatedAt(20));
    submitRequest(createRequest(COUNT, "b", 1).setStatedAt(10));

    assertThat(ledger.getStatus().getLimit()).isEqualTo(raised);
  }
}
