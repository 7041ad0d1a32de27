package dev.mailrun.verification.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.mailrun.sdk.EventInfo;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;

/** Payloads, and the recorded form of events. */
final class Events {
  private Events() {}

  static EventKey<byte[]> createKey(String name) {
    return EventKey.of(name, byte[].class);
  }

  /** Returns a payload that names its run, and differs for each reference ID and variant. */
  static byte[] createPayload(String runId, String referenceId, int variant) {
    return (runId + "\n" + referenceId + "\n" + variant).getBytes(UTF_8);
  }

  /** Returns {@code size} incompressible bytes. */
  static byte[] createLargePayload(int size) {
    byte[] payload = new byte[size];
    ThreadLocalRandom.current().nextBytes(payload);
    return payload;
  }

  static String getRunId(byte[] payload) {
    return new String(payload, UTF_8).lines().findFirst().orElseThrow();
  }

  static Event.Builder createEvent(String name, String referenceId, byte[] payload) {
    return createEvent(name, referenceId).setPayloadChecksum(computeChecksum(payload));
  }

  static Event convertEvent(Received<byte[]> event) {
    return createEvent(event.name(), event.referenceId().value(), event.payloadAs(byte[].class))
        .setSequence(event.sequence())
        .setAcceptedMillis(event.acceptedAt().toEpochMilli())
        .build();
  }

  static Event.Builder convertEvent(EventInfo info) {
    Event.Builder event =
        createEvent(info.name(), info.referenceId())
            .setSequence(info.sequence())
            .setAcceptedMillis(info.acceptedAt().toEpochMilli());
    info.payload()
        .map(payload -> computeChecksum(requireNonNull(payload.decode(byte[].class))))
        .ifPresent(event::setPayloadChecksum);
    return event;
  }

  private static Event.Builder createEvent(String name, String referenceId) {
    return Event.newBuilder()
        .setName(name)
        .setReferenceId(Conventions.getRecordedReferenceId(name, referenceId));
  }

  private static int computeChecksum(byte[] payload) {
    var checksum = new CRC32();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
