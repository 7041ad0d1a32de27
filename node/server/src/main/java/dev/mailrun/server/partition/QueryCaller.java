package dev.mailrun.server.partition;

/** The connection that receives the result of a query. */
public interface QueryCaller {
  /** Returns false while earlier results fill the connection's buffer. */
  boolean isWritable();

  /** Runs {@code listener} once, as soon as the connection is writable or closed. */
  void addWritableListener(Runnable listener);

  void removeWritableListener(Runnable listener);
}
