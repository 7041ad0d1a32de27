package dev.mailrun.cluster.control;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsChangeTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ClusterStatus.Builder status =
      ClusterStatus.newBuilder().setControllerAvailable(true);
  private final List<AdminResponse> responses = new ArrayList<>();

  @Test
  void changeWaitsForTheInitialSettingsOfAFork() {
    releaseTimeouts();
    loop.advance(SECONDS.toNanos(5));
    assertThat(responses).isEmpty();

    status.getSettingsBuilder().setRunRetentionMs(1_000);
    loop.advance(SECONDS.toNanos(1));
    assertThat(responses).extracting(AdminResponse::hasError).containsExactly(false);
  }

  @Test
  void missingSettingsAreRetryable() {
    releaseTimeouts();
    loop.advance(SECONDS.toNanos(20));

    assertThat(responses)
        .extracting(response -> response.getError().getCode())
        .containsExactly(AdminError.Code.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"1999, true", "2000, false"})
  void runRetentionBelowTheMinimumIsRefused(long retentionMillis, boolean isRefused) {
    status.getSettingsBuilder().setRunRetentionMs(60_000);

    changeSettings(ClusterSettings.newBuilder().setRunRetentionMs(retentionMillis));

    assertThat(responses).extracting(AdminResponse::hasError).containsExactly(isRefused);
  }

  @ParameterizedTest
  @CsvSource({"500, 2000, 8", "2000, 2000, 7", "5000, 5000, 7"})
  void storedRunRetentionIsRaisedToTheMinimum(
      long storedMillis, long expectedMillis, long expectedRevision) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    map.getSettingsBuilder().setRevision(7).setRunRetentionMs(storedMillis);
    map.addNodesBuilder().getInitialSettingsBuilder().setRunRetentionMs(60_000);

    ClusterSettings raised = SettingsEdits.raiseRunRetention(map.build()).getSettings();

    assertThat(raised.getRunRetentionMs()).isEqualTo(expectedMillis);
    assertThat(raised.getRevision()).isEqualTo(expectedRevision);
  }

  private void releaseTimeouts() {
    changeSettings(ClusterSettings.newBuilder().setTimeoutsHeld(false));
  }

  private void changeSettings(ClusterSettings.Builder changes) {
    ClusterAdmin controller =
        (request, onResponse) ->
            onResponse.accept(AdminResponse.newBuilder().setStatus(status).build());
    new SettingsChange(loop, controller, responses::add).start(changes.build());
  }
}
