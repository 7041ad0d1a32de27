package dev.mailrun.sdk.internal.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that have asked for this worker through another node, and have not answered it since.
 * If one does not answer, the worker reports that through the same node, because the requesting
 * node cannot tell a broken path from a worker that is busy with other handshakes.
 */
final class Referrals {
  private final Map<String, NodeSession> referrersByAddress = new LinkedHashMap<>();

  void addReferral(String address, NodeSession referrer) {
    referrersByAddress.put(address, referrer);
  }

  void recordAnswer(String address) {
    referrersByAddress.remove(address);
  }

  void retainAddresses(Set<String> selectedAddresses) {
    referrersByAddress.keySet().retainAll(selectedAddresses);
  }

  void reportFailure(String address) {
    NodeSession referrer = referrersByAddress.remove(address);
    if (referrer != null) {
      referrer.reportUnreachableNode(address);
    }
  }

  void reportSilentNodes(Map<String, NodeSession> sessionsByAddress) {
    for (String address : List.copyOf(referrersByAddress.keySet())) {
      NodeSession session = sessionsByAddress.get(address);
      if (session != null && session.isPingOverdue()) {
        reportFailure(address);
      }
    }
  }
}
