package dev.mailrun.server.rpc;

/** What {@link AdmissionControl} holds for one connection. */
final class AdmissionAccount {
  int commandCount;
  long commandBytes;

  /** The last period in which the connection submitted a command, admitted or not. */
  long lastActivePeriod = -1;
}
