package dev.mailrun.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Creates the headers of decoded requests with a limit on their number. A header of four bytes
 * becomes objects of over a hundred, so a limit on the bytes alone does not bound the heap.
 */
record LimitedHeaders(DefaultHttpHeadersFactory defaults) implements HttpHeadersFactory {
  static final int MAX_COUNT = 100;

  private static final int HEADER_OVERHEAD_BYTES = 128;

  /** Returns the approximate size of {@code headers} on the heap. */
  static int estimateSize(HttpHeaders headers) {
    int byteCount = 0;
    for (var entries = headers.iteratorCharSequence(); entries.hasNext(); ) {
      var entry = entries.next();
      byteCount += HEADER_OVERHEAD_BYTES + entry.getKey().length() + entry.getValue().length();
    }
    return byteCount;
  }

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders(defaults.getNameValidator(), defaults.getValueValidator()) {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MAX_COUNT) {
          throw new TooLongHttpHeaderException();
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
