package dev.mailrun.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The decoded path segments and query parameters of a request. The path is split before it is
 * decoded and is never normalized, so a segment can hold any text, including "/" and "..".
 */
record RequestTarget(List<String> segments, Map<String, List<String>> parameters) {

  static RequestTarget parse(String target) {
    int queryStart = target.indexOf('?');
    int pathEnd = queryStart < 0 ? target.length() : queryStart;
    return new RequestTarget(
        parsePath(target, findPathStart(target), pathEnd),
        queryStart < 0 ? Map.of() : parseQuery(target.substring(queryStart + 1)));
  }

  /** Skips the scheme and authority of the absolute form (RFC 9112, section 3.2.2). */
  private static int findPathStart(String target) {
    if (target.startsWith("/")) {
      return 0;
    }
    int schemeEnd = target.indexOf("://");
    int pathStart = schemeEnd < 0 ? -1 : target.indexOf('/', schemeEnd + 3);
    if (pathStart < 0) {
      throw Problem.invalidArgument("The request target has no path");
    }
    return pathStart;
  }

  private static List<String> parsePath(String target, int pathStart, int pathEnd) {
    var segments = new ArrayList<String>(6);
    int start = pathStart + 1;
    while (start <= pathEnd) {
      int separator = target.indexOf('/', start);
      int end = separator < 0 || separator > pathEnd ? pathEnd : separator;
      segments.add(Utf8.decodePercent(target.substring(start, end)));
      start = end + 1;
    }
    return segments;
  }

  private static Map<String, List<String>> parseQuery(String query) {
    var parameters = new HashMap<String, List<String>>();
    for (String pair : query.replace('+', ' ').split("&", -1)) {
      int separator = pair.indexOf('=');
      String name = Utf8.decodePercent(separator < 0 ? pair : pair.substring(0, separator));
      String value = separator < 0 ? "" : Utf8.decodePercent(pair.substring(separator + 1));
      if (!name.isEmpty()) {
        parameters.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(value);
      }
    }
    return parameters;
  }
}
