package dev.mailrun.transport.client;

import dev.mailrun.protocol.KeyRoute;
import dev.mailrun.protocol.KeyRoutes;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The holders of the keys that a client has used last. A stale route costs its send two more round
 * trips, and never changes the answer; see {@link KeyRouting}.
 */
final class KeyRouteCache {
  private static final int MAX_ROUTE_COUNT = 16_384;

  private final SequencedMap<String, KeyRoute> routesByRecordId =
      new LinkedHashMap<>(16, 0.75f, true);

  @Nullable KeyRoute findRoute(String recordId) {
    return routesByRecordId.get(recordId);
  }

  void addRoutes(String recordId, KeyRoutes routes) {
    if (routes.getIsCommon()) {
      routesByRecordId.put(recordId, routes.getRoutes(0));
      if (routesByRecordId.size() > MAX_ROUTE_COUNT) {
        routesByRecordId.pollFirstEntry();
      }
    }
  }

  void clear() {
    routesByRecordId.clear();
  }

  void removeRoute(String recordId) {
    routesByRecordId.remove(recordId);
  }
}
