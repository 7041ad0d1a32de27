package dev.mailrun.cluster;

/**
 * What a node reports about its {@link dev.mailrun.cluster.map.FailureDomains failure domains}.
 *
 * @param region the configured region, or empty
 * @param zone the configured zone, or empty
 * @param hostId the configured name of the machine, or empty to detect the machine
 * @param bootId the boot ID of the kernel, or 0 if it is unknown
 */
public record NodeLocation(String region, String zone, String hostId, long bootId) {
  public static final NodeLocation UNKNOWN = new NodeLocation("", "", "", 0);
}
