package dev.mailrun.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;

/** A complete answer to one request. An instance is sent once. */
public final class Response {
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

  private final FullHttpResponse message;

  public Response(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    message =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    message
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
  }

  /** Returns a JSON object with the fields that {@code fields} writes. */
  public static Response json(HttpResponseStatus status, Json.FieldWriter fields) {
    return new Response(status, HttpHeaderValues.APPLICATION_JSON, Json.writeObject(fields));
  }

  public Response setHeader(CharSequence name, CharSequence value) {
    message.headers().set(name, value);
    return this;
  }

  FullHttpResponse getMessage() {
    return message;
  }
}
