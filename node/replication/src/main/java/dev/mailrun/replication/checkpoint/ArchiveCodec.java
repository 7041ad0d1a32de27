package dev.mailrun.replication.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.replication.proto.OfferedShare;
import dev.mailrun.replication.proto.ShareFrames;
import dev.mailrun.storage.archive.ArchiveExport;
import dev.mailrun.storage.archive.ArchiveShare;
import java.util.BitSet;

/** The wire form of the archive's files in a snapshot. */
public final class ArchiveCodec {
  private ArchiveCodec() {}

  public static OfferedShare encodeShare(ArchiveShare share) {
    return OfferedShare.newBuilder()
        .setFileId(share.fileId())
        .setHasHistories(share.hasHistories())
        .setSizeBytes(share.sizeBytes())
        .setKeyCount(share.keyCount())
        .setDeletedSlots(ByteString.copyFrom(share.deletedSlots().toByteArray()))
        .build();
  }

  public static ArchiveShare decodeShare(OfferedShare share) {
    return new ArchiveShare(
        share.getFileId(),
        share.getHasHistories(),
        share.getSizeBytes(),
        share.getKeyCount(),
        BitSet.valueOf(share.getDeletedSlots().toByteArray()));
  }

  public static ShareFrames encodeFrames(ArchiveExport.Frames frames) {
    return ShareFrames.newBuilder()
        .setShareIndex(frames.shareIndex())
        .addAllFrames(frames.frames().stream().map(UnsafeByteOperations::unsafeWrap).toList())
        .setEndsShare(frames.endsShare())
        .build();
  }

  public static ArchiveExport.Frames decodeFrames(ShareFrames frames) {
    return new ArchiveExport.Frames(
        frames.getShareIndex(),
        frames.getFramesList().stream().map(ByteString::toByteArray).toList(),
        frames.getEndsShare());
  }
}
