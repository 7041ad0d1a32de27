package dev.mailrun.bench.load;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The live runs of a workload. */
public interface Population {
  /** Returns the next event of a random run, or null if it finds no run that can take one. */
  @Nullable Event createRandomEvent(RandomGenerator random, int sendTick);
}
