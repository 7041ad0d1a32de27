package dev.mailrun.migration.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.SlotRange;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A command that throws or loops while it is applied stops every replica, at every start. So this
 * applies mutations of a {@link FeatureWorkload}'s commands, if a node would accept them from a
 * client, a worker or an operator, and then lets the workload go on with the resulting runs.
 *
 * <p>The properties {@code fuzz.firstSeed} and {@code fuzz.seedCount} select a longer run.
 */
@Execution(ExecutionMode.CONCURRENT)
class CommandFuzzTest {
  private static final int MUTATIONS_PER_COMMAND = 2;
  private static final List<String> QUERIES =
      List.of(
          "describe {}",
          "list_events {}",
          "read_history { include_payloads: true }",
          "read_history { reset_number: 1 }",
          "get_reply { sequence: 1 }");

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("fuzz.firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("fuzz.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noValidCommandThrowsOrLoops(int seed) {
    var workload = new FeatureWorkload(seed % FeatureWorkload.SEED_COUNT);
    var fuzzer = new Fuzzer(workload.base.partition, new Random(seed));
    workload.base.partition.commandListener = fuzzer::applyMutations;

    workload.execute(PartitionEngine.STATE_MACHINE_VERSION);

    assertThat(fuzzer.appliedCount).isGreaterThan(1_000);
  }

  private static final class Fuzzer {
    private final TracedPartition partition;
    private final Random random;
    private final MessageMutator mutator;
    int appliedCount;

    Fuzzer(TracedPartition partition, Random random) {
      this.partition = partition;
      this.random = random;
      this.mutator = new MessageMutator(random);
    }

    void applyMutations(Command original) {
      if (partition.engine.getPolicy().getStateMachineVersion()
              < PartitionEngine.STATE_MACHINE_VERSION
          || original.hasRestore()) {
        return;
      }
      mutator.addSamples(original);
      for (int count = 0; count < MUTATIONS_PER_COMMAND; count++) {
        var mutant = (Command) mutator.mutateMessage(original);
        if (isAdmitted(mutant)) {
          applyMutant(mutant);
        }
      }
    }

    private static boolean isAdmitted(Command command) {
      CommandHandler handler = CommandHandlers.getHandler(command);
      return handler.getPermission(command) != Permission.NODE
          && CommandHandlers.validateCommand(command) == null;
    }

    private void applyMutant(Command mutant) {
      try {
        partition.callPinned(mutant.getRunId(), run -> partition.engine.apply(run, mutant));
        appliedCount++;
        readRun(mutant.getRunId());
      } catch (RuntimeException e) {
        throw new AssertionError(TextFormat.printer().printToString(mutant), e);
      }
    }

    private void readRun(String runId) {
      String text = QUERIES.get(random.nextInt(QUERIES.size()));
      Query plain = TracedPartition.parseText(Query.newBuilder().setRunId(runId), text).build();
      Query query = random.nextBoolean() ? plain : (Query) mutator.mutateMessage(plain);
      if (QueryHandlers.validateQuery(query) != null
          || query.hasReadChanges()
          || query.hasAcquirePermits()) {
        return;
      }
      PartitionEngine engine = partition.engine;
      try {
        if (Queries.isListing(query)) {
          QueryHandlers.listPage(partition.store, SlotRange.ALL, query, engine.getContext());
        } else {
          partition.callPinned(query.getRunId(), run -> engine.query(run, query));
        }
      } catch (RuntimeException e) {
        throw new AssertionError(TextFormat.printer().printToString(query), e);
      }
    }
  }
}
