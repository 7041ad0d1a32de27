package dev.mailrun.sdk;

/** The answer to a send to a key, and the holder's reply to its event. */
public record KeyRequestResult<R>(KeySendResult send, Reply<R> reply) {}
