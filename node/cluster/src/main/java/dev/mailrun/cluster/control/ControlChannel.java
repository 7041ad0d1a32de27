package dev.mailrun.cluster.control;

import dev.mailrun.cluster.wire.ControlMessage;

/** Sends best-effort control messages to any member, including this node. */
interface ControlChannel {
  void send(int nodeId, ControlMessage.Builder message);
}
