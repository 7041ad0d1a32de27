package dev.mailrun.storage.archive;

import java.util.BitSet;

/**
 * The blocks of one archive file that have rows of some range of slots. The file's ID and the range
 * determine them, so a copy stays valid for as long as the file exists.
 *
 * @param hasHistories whether the file has histories, and not runs
 * @param sizeBytes an estimate
 * @param keyCount an estimate, which sizes the filter of a copy
 * @param deletedSlots the slots whose rows in this file are obsolete. Nobody may change it
 */
public record ArchiveShare(
    long fileId, boolean hasHistories, long sizeBytes, long keyCount, BitSet deletedSlots) {

  FileKind getKind() {
    return hasHistories ? FileKind.HISTORIES : FileKind.RUNS;
  }
}
