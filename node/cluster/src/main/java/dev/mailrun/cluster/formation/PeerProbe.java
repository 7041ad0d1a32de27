package dev.mailrun.cluster.formation;

import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.replication.ProbeResult;
import dev.mailrun.transport.EventLoop;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the seeds and the nodes of the map who they are, for a node whose volume may be restored
 * from before the cluster grew. A silent one may be part of a majority that is serving.
 */
public final class PeerProbe {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Logger LOG = LoggerFactory.getLogger(PeerProbe.class);

  private final EventLoop loop;
  private final SeedClient seedClient;
  private final MembershipStore store;
  private final List<String> seedAddresses;
  private final Set<String> requestedAddresses = new HashSet<>();
  private final Set<String> passedAddresses = new HashSet<>();
  private final Set<String> newerAddresses = new HashSet<>();
  private final Set<String> loggedReasons = new HashSet<>();

  public PeerProbe(
      EventLoop loop, SeedClient seedClient, MembershipStore store, List<String> seedAddresses) {
    this.loop = loop;
    this.seedClient = seedClient;
    this.store = store;
    this.seedAddresses = seedAddresses;
  }

  /** Fails while some address has last answered as a member that is newer than the map. */
  public ProbeResult pollPeers() {
    Set<String> addresses = listAddresses();
    for (String address : addresses) {
      if (requestedAddresses.add(address)) {
        seedClient.send(
            address,
            SeedRequest.newBuilder().setIdentify(true).build(),
            response -> handleResponse(address, response));
      }
    }
    if (!Collections.disjoint(newerAddresses, addresses)) {
      return ProbeResult.FAILED;
    }
    return passedAddresses.containsAll(addresses) ? ProbeResult.PASSED : ProbeResult.INCOMPLETE;
  }

  private Set<String> listAddresses() {
    // The seeds of a fork may still be those of its original, which it must not contact.
    Set<String> addresses = new TreeSet<>(store.getForkToken() == 0 ? seedAddresses : List.of());
    for (NodeInfo node : store.getMap().getNodesList()) {
      if (node.getId() == store.getNodeId() || store.isBanned(node.getId())) {
        addresses.remove(node.getPeerAddress());
      } else {
        addresses.add(node.getPeerAddress());
      }
    }
    return addresses;
  }

  private void handleResponse(String address, @Nullable SeedResponse response) {
    if (response == null || !response.getRefusal().isEmpty()) {
      scheduleRetry(address, "does not answer. Start it, or run 'mailrun confirm-disk' here");
    } else if (response.getClusterId().equals(store.getMap().getClusterId())
        && response.getNodeId() > store.getMap().getLastNodeId()) {
      newerAddresses.add(address);
      scheduleRetry(address, "joined the cluster after this disk was written");
    } else if (response.getClusterId().equals(store.getMap().getClusterId())
        && response.getMapVersion() > store.getMap().getVersion()) {
      // No group contacts a drained node, so only the map shows that its replicas have moved.
      newerAddresses.add(address);
      scheduleRetry(address, "has a newer map");
    } else {
      newerAddresses.remove(address);
      passedAddresses.add(address);
    }
  }

  private void scheduleRetry(String address, String reason) {
    if (loggedReasons.add(address + reason)) {
      LOG.warn("This disk may be a restored volume, and does not lead: {} {}", address, reason);
    }
    loop.schedule(RETRY_DELAY_NANOS, () -> requestedAddresses.remove(address));
  }
}
