package dev.mailrun.sdk;

/** The answer to a start. In every case the run exists durably. */
public enum StartResult {
  STARTED,
  /** A run with this ID, workflow and input existed before. */
  ALREADY_EXISTS,
  /** A run with this ID was started with another workflow or input, which stands. */
  CONFLICT
}
