/** The client side of the client port: routing, batching and retries. It is deterministic. */
package dev.mailrun.transport.client;
