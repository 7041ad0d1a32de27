package dev.mailrun.cluster.map;

import dev.mailrun.protocol.NodeInfo;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks names, failure domains and addresses, which are copied into every map and into logs. */
public final class NodeLabels {
  public static final String RULE = "at most 255 printable ASCII characters without spaces";

  private static final Pattern LABEL = Pattern.compile("\\p{Graph}{0,255}");

  private NodeLabels() {}

  public static boolean isValid(String label) {
    return LABEL.matcher(label).matches();
  }

  public static boolean isValid(NodeInfo node) {
    return !node.getName().isEmpty()
        && Stream.of(
                node.getName(),
                node.getRegion(),
                node.getZone(),
                node.getHostId(),
                node.getPeerAddress(),
                node.getClientAddress(),
                node.getHttpAddress())
            .allMatch(NodeLabels::isValid);
  }
}
