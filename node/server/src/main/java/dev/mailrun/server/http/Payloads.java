package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResultCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Locale;

/** Converts between stored payloads and HTTP bodies, without changing a byte. */
final class Payloads {
  private static final String JSON_TYPE = "application/json";
  private static final String BINARY_TYPE = "application/octet-stream";

  private Payloads() {}

  /** Returns the body as the text of a valid JSON document. */
  static String readDocument(Exchange exchange) {
    checkEncoding(exchange);
    return Json.decodeDocument(exchange.getBody());
  }

  static void checkEncoding(Exchange exchange) {
    String encoding = exchange.getRawHeader(HttpHeaderNames.CONTENT_ENCODING);
    if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      throw new Problem(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "unsupported_encoding",
          "Payloads are stored as sent; Content-Encoding " + encoding + " is not supported");
    }
  }

  static void checkSize(int byteCount) {
    if (byteCount > Limits.MAX_PAYLOAD_BYTES) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE,
          "The payload has %d bytes, and the limit is %d"
              .formatted(byteCount, Limits.MAX_PAYLOAD_BYTES));
    }
  }

  static Payload readPayload(Exchange exchange) {
    checkEncoding(exchange);
    var payload = Payload.newBuilder().setData(UnsafeByteOperations.unsafeWrap(exchange.getBody()));
    String contentType = exchange.getRawHeader(HttpHeaderNames.CONTENT_TYPE);
    if (contentType == null || contentType.isEmpty()) {
      payload.setContentType(BINARY_TYPE);
    } else if (!contentType.equals(JSON_TYPE)) {
      payload.setContentType(Utf8.checkName(contentType, "Content-Type"));
    }
    return payload.build();
  }

  /** The policy keeps a browser from running a payload as a page of the node's origin. */
  static Response createResponse(Payload payload) {
    String contentType = getContentType(payload);
    boolean validHeader =
        contentType.chars().allMatch(character -> character <= 0xff)
            && HttpHeaderValidationUtil.validateValidHeaderValue(contentType) < 0;
    byte[] body = payload.getData().toByteArray();
    return new Response(HttpResponseStatus.OK, validHeader ? contentType : BINARY_TYPE, body)
        .addHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'")
        .addHeader("cross-origin-resource-policy", "same-origin");
  }

  /**
   * Embeds a JSON payload as the value of {@code field}. Any other payload makes the field null and
   * adds {@code <field>Base64} and {@code <field>ContentType}.
   */
  static void writePayload(JsonGenerator json, String field, Payload payload) throws IOException {
    json.writeFieldName(field);
    if (hasJsonType(payload) && payload.getData().isValidUtf8()) {
      String text = payload.getData().toStringUtf8();
      if (Json.isValid(text)) {
        json.writeRawValue(text);
        return;
      }
    }
    json.writeNull();
    if (!payload.getData().isEmpty() || !hasJsonType(payload)) {
      json.writeBinaryField(field + "Base64", payload.getData().toByteArray());
      json.writeStringField(field + "ContentType", getContentType(payload));
    }
  }

  private static boolean hasJsonType(Payload payload) {
    String mediaType = getContentType(payload).split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    return mediaType.equals(JSON_TYPE) || mediaType.endsWith("+json");
  }

  private static String getContentType(Payload payload) {
    return payload.getContentType().isEmpty() ? JSON_TYPE : payload.getContentType();
  }
}
