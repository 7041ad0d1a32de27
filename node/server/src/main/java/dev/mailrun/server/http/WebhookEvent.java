package dev.mailrun.server.http;

import dev.mailrun.protocol.Command;

/** What a webhook's configuration makes of one event: a body, or an element of its array. */
sealed interface WebhookEvent {
  /** An event to send. */
  record Send(Command command, String referenceId) implements WebhookEvent {}

  /** An event that is answered with a 2xx and not stored. {@code type} is empty for a ping. */
  record Ignored(IgnoreCause cause, String type) implements WebhookEvent {}

  /** An element that is refused without a send. */
  record Invalid(Problem problem) implements WebhookEvent {}

  /** The setting by which an event is ignored. */
  enum IgnoreCause {
    /** It matches {@code ping-pointer}. */
    PING,
    /** Its type is in {@code ignored-types}. */
    IGNORED_TYPE
  }
}
