package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * A complete answer to one request. An instance is sent once. It encodes itself, because Netty's
 * encoder costs a gateway 8% more CPU.
 */
public final class Response {
  private static final String HEAD_END = "\r\n\r\n";

  private final Head head;
  private final byte[] body;
  private String extraHeaders = "";
  private boolean retryable;

  /** The encoded status line and first headers, which any number of responses can share. */
  static final class Head {
    private final HttpResponseStatus status;
    private final byte[] bytes;

    Head(HttpResponseStatus status, CharSequence contentType) {
      this.status = status;
      String text =
          "HTTP/1.1 "
              + status.code()
              + " "
              + status.reasonPhrase()
              + "\r\nx-content-type-options: nosniff"
              + formatHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
      this.bytes = text.getBytes(ISO_8859_1);
    }
  }

  public Response(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    this(new Head(status, contentType), body);
  }

  Response(Head head, byte[] body) {
    this.head = head;
    this.body = body;
    this.retryable = isRetryable(head.status);
  }

  /** Returns a JSON object with the fields that {@code fields} writes. */
  public static Response json(HttpResponseStatus status, Json.FieldWriter fields) {
    return new Response(status, HttpHeaderValues.APPLICATION_JSON, Json.writeObject(fields));
  }

  public Response addHeader(CharSequence name, CharSequence value) {
    extraHeaders += formatHeader(name, value);
    return this;
  }

  private static String formatHeader(CharSequence name, CharSequence value) {
    if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("The header " + name + " has an invalid character");
    }
    return "\r\n" + name + ": " + value;
  }

  static boolean isRetryable(HttpResponseStatus status) {
    return status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
        || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE);
  }

  /** Returns whether the client should repeat the request, or a part of it, after a delay. */
  boolean isRetryable() {
    return retryable;
  }

  Response markRetryable() {
    retryable = true;
    return this;
  }

  HttpResponseStatus getStatus() {
    return head.status;
  }

  int getBodyBytes() {
    return body.length;
  }

  ByteBuf encodeMessage(ByteBufAllocator allocator, String date, boolean includesBody) {
    byte[] lastHeaders =
        ("\r\ncontent-length: " + body.length + "\r\ndate: " + date + extraHeaders + HEAD_END)
            .getBytes(ISO_8859_1);
    int bodyBytes = includesBody ? body.length : 0;
    ByteBuf message = allocator.ioBuffer(head.bytes.length + lastHeaders.length + bodyBytes);
    return message.writeBytes(head.bytes).writeBytes(lastHeaders).writeBytes(body, 0, bodyBytes);
  }
}
