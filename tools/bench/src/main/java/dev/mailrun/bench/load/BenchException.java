package dev.mailrun.bench.load;

/** The benchmark cannot go on. The message is for the user. */
public final class BenchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BenchException(String message) {
    super(message);
  }
}
