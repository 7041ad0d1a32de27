package dev.mailrun.sdk.internal.worker;

/**
 * The credits, in tasks or in bytes, that a node has not used. Tasks that cross a revocation make
 * the balance negative. Stopping at 0, here or on the node, would let the two differ for good.
 */
final class CreditBalance {
  /** A balance up to this is not worth a frame that revokes it. */
  private final long negligibleBalance;

  private long balance;
  private long lastTarget;

  CreditBalance(long negligibleBalance) {
    this.negligibleBalance = negligibleBalance;
  }

  void subtract(long amount) {
    balance -= amount;
  }

  /** Returns the change to send to the node. */
  long revokeAll() {
    long change = -balance;
    balance = 0;
    lastTarget = 0;
    return change;
  }

  boolean isLow() {
    return 2 * balance < lastTarget;
  }

  /**
   * Returns the change to send to the node. Unless {@code isFrameDue}, that is 0 while the balance
   * is within a factor of 2 of {@code target}.
   */
  long adjustTo(long target, boolean isFrameDue) {
    boolean isLow = (isFrameDue ? balance : 2 * balance) < target;
    long change = isLow || balance > Math.max(2 * target, negligibleBalance) ? target - balance : 0;
    balance += change;
    lastTarget = target;
    return change;
  }
}
