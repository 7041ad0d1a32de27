package dev.mailrun.sdk.internal.worker;

/**
 * The credits, in tasks or in bytes, that a node has not used. Tasks that cross a revocation make
 * the balance negative. Stopping at 0, here or on the node, would let the two differ for good.
 */
final class CreditBalance {
  private long balance;
  private long lastTarget;

  long getBalance() {
    return balance;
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
   * Returns the change to send to the node. That is 0 for a balance from {@code target} to {@code
   * maxBalance}, and also from half of {@code target} unless {@code isFrameDue}.
   */
  long adjustTo(long target, long maxBalance, boolean isFrameDue) {
    boolean isLow = (isFrameDue ? balance : 2 * balance) < target;
    long change = isLow || balance > maxBalance ? target - balance : 0;
    balance += change;
    lastTarget = target;
    return change;
  }
}
