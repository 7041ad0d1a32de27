package dev.mailrun.sdk;

import java.util.Optional;

/**
 * The state of a key.
 *
 * @param holder the ID of the run that holds it
 * @param queuedCount the events that are not yet in the mailboxes of all their receivers
 */
public record KeyInfo(Optional<String> holder, int subscriberCount, long queuedCount) {}
