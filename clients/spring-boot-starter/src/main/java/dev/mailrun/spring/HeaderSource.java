package dev.mailrun.spring;

import java.util.Map;

/**
 * A bean that adds headers, such as a tenant, to each event and start of the application's client.
 * If two beans supply the same name, the later one in Spring's order takes precedence.
 */
@FunctionalInterface
public interface HeaderSource {
  /** Returns the headers of one request. It is called on the sender's thread. */
  Map<String, String> getHeaders();
}
