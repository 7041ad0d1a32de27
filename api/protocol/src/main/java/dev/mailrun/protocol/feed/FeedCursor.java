package dev.mailrun.protocol.feed;

import dev.mailrun.protocol.FeedPosition;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The position of the next change of a shard.
 *
 * @param lineage a digest of {@code FeedStatus.lineage} over the slots of {@code shard}
 */
public record FeedCursor(SlotRange shard, long lineage, FeedPosition position) {
  private static final int CONTENT_BYTES = 3 * Character.BYTES + 3 * Long.BYTES;

  /** Returns the slots of shard {@code index} of {@code count}. */
  public static SlotRange computeShard(int index, int count) {
    if (count < 1 || count > Slots.COUNT || index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "The shard is %d/%d; expected a count of 1 to %d, and an index from 0 to below the count"
              .formatted(index, count, Slots.COUNT));
    }
    return new SlotRange(index * Slots.COUNT / count, (index + 1) * Slots.COUNT / count);
  }

  /**
   * Throws an {@link IllegalArgumentException} unless {@code text} is a cursor of {@code shard}.
   */
  public static FeedCursor decode(String text, SlotRange shard) {
    ByteBuffer input =
        ByteBuffer.wrap(
            text.matches("[\\w-]{46}") ? Base64.getUrlDecoder().decode(text) : new byte[0]);
    if (!input.hasRemaining() || input.getInt(CONTENT_BYTES) != computeChecksum(input.array())) {
      throw new IllegalArgumentException("The cursor is not from the change feed");
    }
    if (input.getChar() != shard.firstSlot() || input.getChar() != shard.endSlot()) {
      throw new IllegalArgumentException("The cursor is from another shard");
    }
    return new FeedCursor(
        shard,
        input.getLong(),
        FeedPositions.create(input.getLong(), input.getChar(), input.getLong()));
  }

  public String encode() {
    ByteBuffer output = ByteBuffer.allocate(CONTENT_BYTES + Integer.BYTES);
    output.putChar((char) shard.firstSlot()).putChar((char) shard.endSlot()).putLong(lineage);
    output
        .putLong(position.getFeedTime())
        .putChar((char) position.getSlot())
        .putLong(position.getSequence());
    output.putInt(computeChecksum(output.array()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.array());
  }

  private static int computeChecksum(byte[] encoded) {
    var checksum = new CRC32C();
    checksum.update(encoded, 0, CONTENT_BYTES);
    return (int) checksum.getValue();
  }
}
