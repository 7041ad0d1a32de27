package dev.mailrun.simulator.erasure;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ByteStrings;
import java.util.Base64;

/**
 * The kinds of data that an erasure removes. Each has a text for each run that does not compress.
 */
public enum Marker {
  INPUT,
  START_HEADER,
  PAYLOAD,
  EVENT_HEADER,
  STEP_RESULT,
  LOOP_STATE,
  REPLY,
  STATUS_VALUE,
  LABEL,
  REMOVED_LABEL,
  /**
   * The name of a key followed by a reference ID, as a mailbox stores them. The key keeps its own
   * name.
   */
  KEY_REFERENCE,
  RESULT,
  FAILURE;

  static final int LENGTH = 16;

  public String format(String runId) {
    byte[] digest = ByteStrings.computeSha256(ByteString.copyFromUtf8(name() + runId));
    return Base64.getEncoder().encodeToString(digest).replaceAll("[+/]", "").substring(0, LENGTH);
  }
}
