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
 * encoder costs a gateway 8% more CPU (journal/gateway.md).
 */
public final class Response {
  private final HttpResponseStatus status;
  private final byte[] body;
  private final StringBuilder head = new StringBuilder(192);
  private boolean retryable;

  public Response(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    this.status = status;
    this.body = body;
    this.retryable = isRetryable(status);
    head.append("HTTP/1.1 ").append(status.code()).append(' ').append(status.reasonPhrase());
    head.append("\r\nx-content-type-options: nosniff\r\ncontent-length: ").append(body.length);
    addHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
  }

  /** Returns a JSON object with the fields that {@code fields} writes. */
  public static Response json(HttpResponseStatus status, Json.FieldWriter fields) {
    return new Response(status, HttpHeaderValues.APPLICATION_JSON, Json.writeObject(fields));
  }

  public Response addHeader(CharSequence name, CharSequence value) {
    if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("The header " + name + " has an invalid character");
    }
    head.append("\r\n").append(name.toString()).append(": ").append(value.toString());
    return this;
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
    return status;
  }

  int getBodyBytes() {
    return body.length;
  }

  ByteBuf encodeMessage(ByteBufAllocator allocator, boolean includesBody) {
    byte[] headBytes = head.append("\r\n\r\n").toString().getBytes(ISO_8859_1);
    int bodyBytes = includesBody ? body.length : 0;
    ByteBuf message = allocator.ioBuffer(headBytes.length + bodyBytes);
    return message.writeBytes(headBytes).writeBytes(body, 0, bodyBytes);
  }
}
