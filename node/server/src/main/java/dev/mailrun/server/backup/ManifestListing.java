package dev.mailrun.server.backup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The manifests of one cluster, and which of them have a chain without known damage. */
final class ManifestListing {
  private static final Pattern DAMAGE_NAME = Pattern.compile(".*/(\\d{10})\\.damaged");

  private final List<BackupName> names = new ArrayList<>();
  private final Set<Long> damagedSequences = new HashSet<>();

  /** For each undamaged sequence number, the first of its consecutive undamaged predecessors. */
  private final Map<Long, Long> firstIntactSequences = new HashMap<>();

  /** {@code objectNames} are those of one cluster's directory of manifests, in ascending order. */
  ManifestListing(List<String> objectNames) {
    for (String objectName : objectNames) {
      BackupName name = BackupName.parse(objectName);
      Matcher damage = DAMAGE_NAME.matcher(objectName);
      if (name != null) {
        names.add(name);
      } else if (damage.matches()) {
        damagedSequences.add(Long.parseLong(damage.group(1)));
      }
    }
    for (BackupName name : names) {
      long sequence = name.getSequence();
      if (!damagedSequences.contains(sequence)) {
        firstIntactSequences.put(
            sequence, firstIntactSequences.getOrDefault(sequence - 1, sequence));
      }
    }
  }

  /** Returns the name of the object that records damage to the backup {@code sequence}. */
  static String getDamageName(String clusterId, long sequence) {
    return String.format(
        Locale.ROOT, "%s/%s/%010d.damaged", BackupName.DIRECTORY, clusterId, sequence);
  }

  /** Returns the names from the oldest to the newest. */
  List<BackupName> getNames() {
    return names;
  }

  Set<Long> getDamagedSequences() {
    return damagedSequences;
  }

  /** Returns whether every backup that {@code name} needs has a manifest and no recorded damage. */
  boolean hasIntactChain(BackupName name) {
    return firstIntactSequences.getOrDefault(name.getSequence(), Long.MAX_VALUE)
        <= name.firstSequence();
  }

  /**
   * Returns the newest backup up to {@code name} that lacks its manifest or has recorded damage.
   */
  long findBrokenSequence(BackupName name) {
    return firstIntactSequences.getOrDefault(name.getSequence(), name.getSequence() + 1) - 1;
  }

  /**
   * Omits the backups whose chain is partly pruned. No restorable backup precedes those, and
   * pruning spares the chain of the newest complete backup.
   */
  List<BackupName> listDamaged() {
    List<BackupName> complete = names.stream().filter(BackupName::isComplete).toList();
    if (complete.isEmpty()) {
      return List.of();
    }
    long firstUnprunedSequence =
        Math.min(names.getFirst().getSequence(), complete.getLast().firstSequence());
    return complete.stream()
        .filter(name -> !hasIntactChain(name) && name.firstSequence() >= firstUnprunedSequence)
        .toList();
  }

  boolean isRestorable(BackupName name) {
    return name.isComplete() && hasIntactChain(name);
  }

  List<BackupName> listRestorable() {
    return names.stream().filter(this::isRestorable).toList();
  }
}
