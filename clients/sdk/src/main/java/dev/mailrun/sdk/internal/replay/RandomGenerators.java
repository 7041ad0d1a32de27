package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.RandomState;
import dev.mailrun.protocol.ScopeRecord;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A handler's random generators. A scope records the states of the outer ones that it has used. */
final class RandomGenerators implements ScopedState {
  private final HistoryCursor cursor;
  private final NavigableMap<Integer, Generator> generatorsByPosition = new TreeMap<>();

  RandomGenerators(HistoryCursor cursor) {
    this.cursor = cursor;
  }

  /** Creates the generator of the {@code seed} whose marker the handler has just passed. */
  RandomGenerator createGenerator(long seed) {
    var generator = new Generator();
    generator.setSeed(seed);
    generatorsByPosition.put(cursor.getPosition() - 1, generator);
    return generator;
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    generatorsByPosition
        .headMap(scope.getStartPosition())
        .forEach(
            (position, generator) -> {
              if (generator.lastUsePosition >= scope.getStartPosition()) {
                var state = scope.addRandomStatesBuilder();
                state.setMarkerPosition(position).setSeed(generator.state);
                if (generator.pendingGaussian != null) {
                  state.setPendingGaussian(generator.pendingGaussian);
                }
              }
            });
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    generatorsByPosition.tailMap(scope.getStartPosition()).clear();
    for (RandomState state : scope.getRandomStatesList()) {
      Generator generator = generatorsByPosition.get(state.getMarkerPosition());
      if (generator != null) {
        generator.state = state.getSeed();
        generator.pendingGaussian = state.hasPendingGaussian() ? state.getPendingGaussian() : null;
        generator.lastUsePosition = scope.getStartPosition();
      }
    }
  }

  /** The algorithm that {@link Random} specifies for every JDK, with an accessible state. */
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Confined to the handler's thread.
  private final class Generator extends Random {
    private static final long serialVersionUID = 1;
    private static final long MULTIPLIER = 0x5DEECE66DL;
    private static final long MASK = (1L << 48) - 1;

    private long state;
    private @Nullable Double pendingGaussian;
    private transient int lastUsePosition;

    @Override
    public void setSeed(long seed) {
      state = (seed ^ MULTIPLIER) & MASK;
      pendingGaussian = null;
      // The superclass constructor calls this method, so it does not read the cursor.
      lastUsePosition = Integer.MAX_VALUE;
    }

    @Override
    protected int next(int bitCount) {
      lastUsePosition = cursor.getPosition();
      state = (state * MULTIPLIER + 0xB) & MASK;
      return (int) (state >>> (48 - bitCount));
    }

    @Override
    public double nextGaussian() {
      lastUsePosition = cursor.getPosition();
      Double pending = pendingGaussian;
      if (pending != null) {
        pendingGaussian = null;
        return pending;
      }
      Random pairSource =
          new Random(0) {
            private static final long serialVersionUID = 1;

            @Override
            protected int next(int bitCount) {
              return Generator.this.next(bitCount);
            }
          };
      double first = pairSource.nextGaussian();
      pendingGaussian = pairSource.nextGaussian();
      return first;
    }
  }
}
