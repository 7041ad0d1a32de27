package dev.mailrun.engine;

import dev.mailrun.engine.deadletter.DeadLetterIndex;
import dev.mailrun.engine.index.IndexSchema;
import dev.mailrun.engine.key.KeyIndex;
import dev.mailrun.engine.label.LabelIndex;
import dev.mailrun.engine.limit.LimitIndex;
import dev.mailrun.engine.outbox.OutboxIndex;
import dev.mailrun.engine.retention.RetentionIndex;
import dev.mailrun.engine.task.DispatchIndex;
import dev.mailrun.engine.wait.TimerIndex;

/** The indexes that the engine derives from each run. */
final class RunIndexes {
  static final IndexSchema SCHEMA =
      new IndexSchema(
          new TimerIndex(),
          DispatchIndex.RUNNABLE,
          DispatchIndex.PARKED,
          new OutboxIndex(),
          new RetentionIndex(),
          new KeyIndex(),
          new LimitIndex(),
          new DeadLetterIndex(),
          new LabelIndex());

  private RunIndexes() {}
}
