/**
 * Keys, by which senders reach runs without their IDs. A run's own log decides whether it has a
 * key; the record of the key, in the key's slot, decides which run may get it next, and queues the
 * events that no holder takes.
 */
package dev.mailrun.engine.key;
