package dev.mailrun.protocol;

/** The slots from {@code firstSlot} inclusive to {@code endSlot} exclusive. */
public record SlotRange(int firstSlot, int endSlot) {
  public static final SlotRange ALL = new SlotRange(0, Slots.COUNT);

  public SlotRange {
    if (firstSlot < 0 || endSlot <= firstSlot) {
      throw new IllegalArgumentException("Invalid slot range [" + firstSlot + ", " + endSlot + ")");
    }
  }

  public boolean contains(int slot) {
    return slot >= firstSlot && slot < endSlot;
  }

  public boolean overlaps(SlotRange other) {
    return firstSlot < other.endSlot && other.firstSlot < endSlot;
  }

  public int size() {
    return endSlot - firstSlot;
  }
}
