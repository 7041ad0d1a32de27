package dev.mailrun.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FrameDecoderTest {
  private final FrameMemory memory = new FrameMemory(10_000);
  private final List<String> evictedNames = new ArrayList<>();

  private FrameDecoder createDecoder(String name) {
    return new FrameDecoder(memory, () -> evictedNames.add(name));
  }

  private static ByteBuf createPreamble() {
    return Unpooled.buffer().writeInt(FrameDecoder.MAGIC).writeInt(FrameDecoder.WIRE_VERSION);
  }

  private FrameDecoder beginFrame(String name, int length, int receivedLength)
      throws ProtocolException {
    FrameDecoder decoder = createDecoder(name);
    ByteBuf input = createPreamble().writeInt(length).writeZero(receivedLength);
    assertThat(decoder.readPreamble(input)).isTrue();
    assertThat(decoder.readFrame(input)).isNull();
    return decoder;
  }

  @Property(tries = 200)
  void decodesFramesAcrossAnyChunkBoundaries(
      @ForAll @Size(max = 10) List<byte[]> frames,
      @ForAll @IntRange(min = 1, max = 300) int chunkSize)
      throws ProtocolException {
    ByteBuf stream = createPreamble();
    frames.forEach(frame -> stream.writeInt(frame.length).writeBytes(frame));
    FrameDecoder decoder = createDecoder("only");
    List<byte[]> decoded = new ArrayList<>();
    boolean open = false;
    while (stream.isReadable()) {
      ByteBuf chunk = stream.readSlice(Math.min(chunkSize, stream.readableBytes()));
      open = open || decoder.readPreamble(chunk);
      byte[] frame;
      while (open && (frame = decoder.readFrame(chunk)) != null) {
        decoded.add(frame);
      }
    }
    assertThat(decoded).containsExactlyElementsOf(frames);
    assertThat(evictedNames).isEmpty();
  }

  @Example
  void rejectsAnotherWireVersion() {
    ByteBuf input = Unpooled.buffer().writeInt(FrameDecoder.MAGIC).writeInt(2);
    assertThatThrownBy(() -> createDecoder("only").readPreamble(input))
        .hasMessageContaining("wire version 2");
  }

  @Example
  void rejectsOversizedAndNegativeLengths() {
    for (int length : List.of(Limits.MAX_FRAME_BYTES + 1, -1)) {
      assertThatThrownBy(() -> beginFrame("only", length, 0)).isInstanceOf(ProtocolException.class);
    }
  }

  @Example
  void reservesNothingForALengthPrefixAlone() throws ProtocolException {
    beginFrame("idle", Limits.MAX_FRAME_BYTES, 0);
    assertThat(evictedNames).isEmpty();
  }

  @Example
  void evictsTheOldestIncompleteFrameAtTheLimit() throws ProtocolException {
    beginFrame("stalled", 6_000, 5_000);
    FrameDecoder active = beginFrame("active", 6_000, 5_000);
    assertThat(active.readFrame(Unpooled.buffer().writeZero(1_000))).hasSize(6_000);
    beginFrame("later", 6_000, 5_000);
    assertThat(evictedNames).containsExactly("stalled");
  }
}
