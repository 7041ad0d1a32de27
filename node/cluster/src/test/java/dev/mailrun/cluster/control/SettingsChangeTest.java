package dev.mailrun.cluster.control;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  private void releaseTimeouts() {
    ClusterAdmin controller =
        (request, onResponse) ->
            onResponse.accept(AdminResponse.newBuilder().setStatus(status).build());
    new SettingsChange(loop, controller, responses::add)
        .start(ClusterSettings.newBuilder().setTimeoutsHeld(false).build());
  }
}
