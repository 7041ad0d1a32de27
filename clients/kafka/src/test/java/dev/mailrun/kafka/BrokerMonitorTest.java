package dev.mailrun.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class BrokerMonitorTest {
  private final Map<Integer, Long> offsetsById = new HashMap<>(Map.of(1, 10L, 2, 10L));
  private final BrokerMonitor monitor =
      new BrokerMonitor(
          id ->
              offsetsById.containsKey(id)
                  ? CompletableFuture.completedFuture(Optional.of(offsetsById.get(id)))
                  : CompletableFuture.failedFuture(new TimeoutException()));

  @Test
  void findsAFormerReplicaWhoseMetadataStandsStill() {
    monitor.requestOffsets(Set.of(1, 2), 0);
    offsetsById.put(2, 12L);
    monitor.requestOffsets(Set.of(1, 2), 1);
    assertThat(monitor.areBrokersCurrent()).isTrue();

    monitor.requestOffsets(Set.of(2), 2);
    assertThat(monitor.areBrokersCurrent()).isFalse();
    assertThat(monitor.findStaleBroker(1)).isNull();
    assertThat(monitor.findStaleBroker(2)).isEqualTo(1);

    offsetsById.remove(1);
    monitor.requestOffsets(Set.of(1, 2), 3);
    assertThat(monitor.areBrokersCurrent()).isTrue();
  }

  @Test
  void distrustsAStaleBrokerFromItsFirstAnswer() {
    offsetsById.put(2, 50L);
    monitor.requestOffsets(Set.of(1, 2), 0);

    assertThat(monitor.areBrokersCurrent()).isFalse();
  }
}
