package dev.mailrun.server.security;

import com.fasterxml.jackson.core.JsonPointer;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A sender that signs its requests and posts all of them to one URL. A signature does not cover the
 * URL, so the run ID or key always comes from the body: a captured request cannot address another
 * run.
 *
 * @param eventsPointer the array of events, whose elements the other pointers then refer to, or
 *     null if the body is one event
 * @param receiver the run ID, or with {@code key} the end of the key
 * @param eventNamesByType the types to accept; if empty, every type is accepted as its own name
 * @param ignoredTypes the types that get a 2xx without being stored
 * @param pingPointer a field that only pings have, or null
 * @param startWorkflow the workflow to start if the run does not exist, or null
 * @param prefix confines the webhook like the prefix of a token, or is empty
 */
public record Webhook(
    String name,
    SignatureVerifier verifier,
    @Nullable JsonPointer eventsPointer,
    Source receiver,
    @Nullable KeyOptions key,
    Source eventType,
    Map<String, String> eventNamesByType,
    Set<String> ignoredTypes,
    @Nullable JsonPointer pingPointer,
    Source referenceId,
    @Nullable String startWorkflow,
    String prefix) {
  /** How a webhook sends to keys. {@code prefix} keeps the keys of two senders apart. */
  public record KeyOptions(String prefix, boolean buffer) {}

  /** Where a value comes from. */
  public sealed interface Source {}

  /** The same value for every request. */
  public record Constant(String value) implements Source {}

  /** A request header. */
  public record Header(String name) implements Source {}

  /** A string or number in the JSON body. */
  public record BodyField(JsonPointer pointer) implements Source {}

  /** Returns the event name for {@code type}, or null if {@code eventNamesByType} omits it. */
  public @Nullable String findEventName(String type) {
    return eventNamesByType.isEmpty() ? type : eventNamesByType.get(type);
  }
}
