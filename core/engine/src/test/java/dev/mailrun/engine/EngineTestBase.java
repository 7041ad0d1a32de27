package dev.mailrun.engine;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test of a subclass in every {@link StorageMode}, with one started run. */
@ParameterizedClass
@EnumSource(StorageMode.class)
public abstract class EngineTestBase {
  @Parameter public StorageMode mode;
  public TestPartition partition;
  public TestRun run;

  @BeforeEach
  protected void startRun() {
    partition = mode.createPartition();
    run = partition.startRun("order-17");
  }
}
