package dev.mailrun.sdk;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.LoopState;
import java.time.Instant;

/**
 * The latest recorded state of a loop of a run.
 *
 * @param iterationCount the number of iterations that led to {@code state}
 */
public record LoopInfo(
    String name, long iterationCount, EncodedValue state, boolean ended, Instant recordedAt) {
  static LoopInfo fromProto(LoopState loop, CodecRecord codec) {
    return new LoopInfo(
        loop.getName(),
        loop.getIterationCount(),
        EncodedValue.fromProto(true, loop.getState(), codec, loop.getCodecVersion()).orElseThrow(),
        loop.getEnded(),
        Instant.ofEpochMilli(loop.getRecordedAt()));
  }
}
