package dev.mailrun.bench.preload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.bench.model.PayloadSpec;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.engine.store.WriteBatch;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunTemplateTest {
  private static final Workload WORKLOAD =
      new Workload("aged", 1, new PayloadSpec(1_000, 0, 0, true), 60_000);

  /** Each replica of a fleet executes the templates on its own machine. */
  @Test
  void twoExecutionsOfALongRunGiveTheSameRows() {
    assertThat(executeAndListRows()).hasSizeGreaterThan(3).isEqualTo(executeAndListRows());
  }

  private static List<String> executeAndListRows() {
    var batch = new WriteBatch();
    RunTemplate.executeLive(RunScript.createLive(WorkloadKind.LONG, WORKLOAD, 0), 1_000_000)
        .addCopy("copy", 0, _ -> true, batch);
    HexFormat hex = HexFormat.of();
    return batch.getMutations().stream()
        .map(row -> hex.formatHex(row.key()) + "=" + hex.formatHex(row.value()))
        .toList();
  }
}
