package dev.mailrun.sdk.internal.foreign;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepFunction;

/**
 * A step that forwards to code in another language, whose result type the worker cannot see.
 *
 * @param hasScalarResult whether the result is nothing, a boolean or a number
 */
public record ForeignStep(StepFunction<EncodedValue> delegate, boolean hasScalarResult)
    implements StepFunction<EncodedValue> {
  @Override
  public EncodedValue execute(StepContext context) throws Exception {
    return delegate.execute(context);
  }
}
