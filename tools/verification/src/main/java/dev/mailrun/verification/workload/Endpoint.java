package dev.mailrun.verification.workload;

import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.TraceRecord;

/** One way into the cluster. Each method makes one call, and writes its details into the record. */
interface Endpoint {
  Answer sendEvent(TraceRecord.Builder record, byte[] payload) throws InterruptedException;

  Answer readRun(TraceRecord.Builder record) throws InterruptedException;

  /** Performs {@code record.key_send}, and adds the answer to it. */
  Answer sendToKey(TraceRecord.Builder record) throws InterruptedException;

  Answer stopRun(String runId, boolean terminate) throws InterruptedException;
}
