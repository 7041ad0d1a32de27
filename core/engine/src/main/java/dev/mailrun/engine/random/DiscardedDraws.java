package dev.mailrun.engine.random;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_RANDOM;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.ResetState;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.RandomSeeds;
import java.util.List;

/**
 * Changes a generation's seed when a reset discards a random value, so that no value repeats. Other
 * resets leave the seed, because a restored run need not repeat them.
 */
public final class DiscardedDraws {
  private DiscardedDraws() {}

  public static void recordReset(Run run, List<HistoryEntry> discarded, LogContext context) {
    if (context.rules().countsDiscardedDraws()
        && discarded.stream()
            .anyMatch(entry -> entry.getMarker().getKind() == MARKER_KIND_RANDOM)) {
      ResetState.Builder state = run.record.getResetBuilder();
      state.setReseedCount(state.getReseedCount() + 1);
    }
  }

  /** The values of the next generation derive from its number, so they repeat none. */
  public static void recordContinueAsNew(Run run) {
    if (run.record.hasReset()) {
      run.record.getResetBuilder().clearReseedCount();
    }
  }

  /** Returns {@code Task.random_seed}. */
  public static ByteString deriveSeed(RandomSeeds seeds, ByteString secret, Run run) {
    ByteString seed = seeds.deriveSeed(secret, run.record.getInstanceId(), run.runId);
    int reseedCount = run.record.getResetOrBuilder().getReseedCount();
    return reseedCount == 0 ? seed : seeds.deriveSeed(seed, reseedCount, "reset");
  }
}
