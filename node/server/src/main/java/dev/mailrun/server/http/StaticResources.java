package dev.mailrun.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Serves files that are packaged with the server. They hold no data, so they need no token. */
final class StaticResources {
  /** Permits only the node's own files, and makes every attempt to parse a string as HTML fail. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private StaticResources() {}

  /** Returns a route for a resource whose name is relative to this package. */
  static Route createRoute(String path, String resourceName, String contentType) {
    byte[] content = readResource(resourceName);
    return Route.of(
        HttpMethod.GET,
        path,
        null,
        exchange ->
            exchange.respond(
                new Response(HttpResponseStatus.OK, contentType, content)
                    .addHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)));
  }

  private static byte[] readResource(String name) {
    try (InputStream input = StaticResources.class.getResourceAsStream(name)) {
      if (input == null) {
        throw new IllegalArgumentException("The resource " + name + " is not packaged");
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
