package dev.mailrun.sdk.internal.worker;

/** A platform thread of a {@link HandlerThreadPool}. Only these have their CPU time measured. */
final class StepThread extends Thread {
  StepThread(String name, Runnable body) {
    super(null, body, name, 0, /* inheritInheritableThreadLocals= */ false);
    setDaemon(true);
  }
}
