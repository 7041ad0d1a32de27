package dev.mailrun.server.http;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.server.environment.Authorizer;
import dev.mailrun.server.environment.Grant;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.util.Locale;
import java.util.Set;

/**
 * Decides who may call a route. With tokens, a request needs one that has the route's permission.
 * Without tokens, reaching the port is the only protection, and any web page could reach it through
 * its visitor's browser; so requests from other origins are refused, and on loopback also requests
 * for unknown host names, which is how DNS rebinding appears.
 */
final class AccessControl {
  private static final String BEARER_PREFIX = "Bearer ";

  private final Authorizer authorizer;
  private final Set<Permission> anonymousPermissions;
  private final boolean loopback;
  private final Set<String> allowedHosts;

  AccessControl(Authorizer authorizer, boolean loopback, Set<String> allowedHosts) {
    this.authorizer = authorizer;
    this.anonymousPermissions = authorizer.getGrant("").permissions();
    this.loopback = loopback;
    this.allowedHosts = allowedHosts;
  }

  void checkAccess(Exchange exchange) {
    Permission permission = exchange.getRoute().permission();
    if (permission == null) {
      return;
    }
    if (anonymousPermissions.contains(permission)) {
      checkOrigin(exchange);
      return;
    }
    String urlToken = exchange.getQueryParameter("token");
    String token = urlToken == null ? readBearerToken(exchange) : urlToken;
    Grant grant = authorizer.getGrant(token);
    if (grant.permissions().isEmpty()) {
      throw new Problem(
          HttpResponseStatus.UNAUTHORIZED,
          "unauthenticated",
          "The request needs the header 'Authorization: Bearer TOKEN' with a valid token");
    }
    if (urlToken != null && !grant.permissions().equals(Set.of(Permission.SEND))) {
      throw createDenial(
          "A token in the URL must have no right but 'send', because proxies log URLs");
    }
    if (!grant.hasPermission(permission)) {
      throw createDenial(
          "The token lacks the right '" + permission.name().toLowerCase(Locale.ROOT) + "'");
    }
    if (!grant.prefix().isEmpty() && !exchange.getRoute().supportsPrefix()) {
      throw createDenial(
          "This route concerns the whole cluster, and needs a token without a prefix");
    }
    exchange.setCaller(token, grant);
  }

  /** Returns "" if the request has none. */
  private static String readBearerToken(Exchange exchange) {
    String header = exchange.getRawHeader(HttpHeaderNames.AUTHORIZATION);
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return "";
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }

  private void checkOrigin(Exchange exchange) {
    String host = exchange.getRawHeader(HttpHeaderNames.HOST);
    if (loopback && host != null && !isAllowedHost(host)) {
      throw new Problem(
          HttpResponseStatus.FORBIDDEN,
          "host_not_allowed",
          "A node without credentials answers only to localhost, IP addresses and the names in"
              + " --http-allowed-hosts; the Host header is "
              + host);
    }
    String origin = exchange.getRawHeader(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.endsWith("://" + host)) {
      throw new Problem(
          HttpResponseStatus.FORBIDDEN,
          "origin_not_allowed",
          "A node without credentials refuses browser requests from the origin " + origin);
    }
  }

  private boolean isAllowedHost(String authority) {
    if (authority.startsWith("[")) {
      return true;
    }
    int portSeparator = authority.indexOf(':');
    String name = portSeparator < 0 ? authority : authority.substring(0, portSeparator);
    return NetUtil.isValidIpV4Address(name)
        || name.equalsIgnoreCase("localhost")
        || allowedHosts.contains(name.toLowerCase(Locale.ROOT));
  }

  Authorizer getAuthorizer() {
    return authorizer;
  }

  private static Problem createDenial(String detail) {
    return new Problem(HttpResponseStatus.FORBIDDEN, "permission_denied", detail);
  }
}
