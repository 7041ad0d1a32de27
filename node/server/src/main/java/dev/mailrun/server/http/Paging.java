package dev.mailrun.server.http;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * Page sizes and page tokens. A token is the URL-safe Base64 form of a format version, a position
 * and an optional key; it holds no node state, so any node continues any list.
 */
final class Paging {
  static final int MAX_PAGE_SIZE = 1_000;

  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  record Token(long position, ByteString key) {}

  private Paging() {}

  static int getPageSize(Exchange exchange, int defaultSize) {
    return Math.clamp(exchange.getQueryNumber("pageSize", defaultSize), 1, MAX_PAGE_SIZE);
  }

  static ListCursor getCursor(Exchange exchange) {
    Token token = readToken(exchange, Slots.COUNT - 1);
    return ListCursor.newBuilder().setSlot((int) token.position()).setAfterKey(token.key()).build();
  }

  static String encodeCursor(ListCursor cursor) {
    return encodeToken(new Token(cursor.getSlot(), cursor.getAfterKey()));
  }

  static String encodeToken(Token token) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + token.key().size());
    token.key().copyTo(buffer.put(FORMAT_VERSION).putLong(token.position()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(buffer.array());
  }

  static Token readToken(Exchange exchange, long maxPosition) {
    String text = exchange.getQueryParameter("pageToken");
    if (text == null || text.isEmpty()) {
      return new Token(0, ByteString.EMPTY);
    }
    try {
      ByteBuffer buffer = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
      if (buffer.remaining() >= HEADER_BYTES && buffer.get() == FORMAT_VERSION) {
        long position = buffer.getLong();
        if (position >= 0 && position <= maxPosition) {
          return new Token(position, ByteString.copyFrom(buffer));
        }
      }
    } catch (IllegalArgumentException e) {
      // Reported below, like every other invalid token.
    }
    throw Problem.invalidArgument("pageToken is not the nextPageToken of this list");
  }
}
