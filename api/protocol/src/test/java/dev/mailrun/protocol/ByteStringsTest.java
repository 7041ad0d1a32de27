package dev.mailrun.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ByteStringsTest {
  @Test
  @SuppressWarnings("ByteBufferBackingArray")
  void viewOfASubstringSharesItsArray() {
    byte[] array = {1, 2, 3, 4, 5};

    ByteBuffer view = ByteStrings.viewBytes(UnsafeByteOperations.unsafeWrap(array).substring(1, 4));

    assertThat(view.array()).isSameAs(array);
    assertThat(view.position()).isEqualTo(1);
    assertThat(view.remaining()).isEqualTo(3);
  }

  @Test
  void viewOfAnyRepresentationHasItsBytes() {
    ByteString piece = ByteString.copyFromUtf8("piece".repeat(100));
    ByteBuffer direct = ByteBuffer.allocateDirect(Long.BYTES).putLong(7).flip();

    for (ByteString bytes :
        List.of(ByteString.EMPTY, piece.concat(piece), UnsafeByteOperations.unsafeWrap(direct))) {
      assertThat(ByteString.copyFrom(ByteStrings.viewBytes(bytes))).isEqualTo(bytes);
    }
  }
}
