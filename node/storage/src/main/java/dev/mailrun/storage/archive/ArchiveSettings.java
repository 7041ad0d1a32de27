package dev.mailrun.storage.archive;

/**
 * The sizes of an {@link ArchiveStore}. Only tests and the simulator change them, and no file
 * depends on them.
 *
 * @param sealBytes the size of the staged rows at which they become a file
 * @param blockBytes the uncompressed size that ends a block, which a lookup reads whole
 * @param mergeWidth about how many files of one size are merged
 */
public record ArchiveSettings(int sealBytes, int blockBytes, int mergeWidth) {
  public static final ArchiveSettings DEFAULT = new ArchiveSettings(2 << 20, 16 << 10, 8);
}
