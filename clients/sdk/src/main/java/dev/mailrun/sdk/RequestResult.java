package dev.mailrun.sdk;

/** The answer to a send, and the handler's reply to its event. */
public record RequestResult<R>(SendResult send, Reply<R> reply) {}
