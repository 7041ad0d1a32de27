package dev.mailrun.protocol;

/** The rules by which nodes and workers attribute completed steps to a read of events. */
public final class EventReads {
  /** Every dead letter of a listing repeats the step names. */
  private static final int MAX_STEP_NAME_BYTES = 512;

  /** An upper bound of the serialized size that {@link #addStep} produces. */
  public static final int MAX_STEPS_BYTES = MAX_STEP_NAME_BYTES + 2 * Limits.MAX_NAME_BYTES;

  /** The name of the marker of a decoding error inside the attempt whose entry follows it. */
  public static final String NEXT_STEP_MARKER_NAME = "in next step";

  private EventReads() {}

  public static void addStep(CompletedSteps.Builder steps, String name) {
    if (steps.getCount() == 0
        || (steps.getCount() == steps.getNamesCount()
            && steps.build().getSerializedSize() < MAX_STEP_NAME_BYTES)) {
      steps.addNames(name);
    }
    steps.setCount(steps.getCount() + 1);
  }

  public static boolean isEventWait(WaitEntry wait) {
    return countChildNames(wait) < wait.getNamesCount();
  }

  public static int countChildNames(WaitEntry wait) {
    int nameCount = 0;
    for (int index = 0; index < wait.getNamesCount(); index++) {
      nameCount += wait.getNames(index).startsWith(Limits.CHILD_EVENT_PREFIX) ? 1 : 0;
    }
    return nameCount;
  }
}
