package dev.mailrun.sdk;

/** The answer to a start. In both cases the run exists durably. */
public enum StartResult {
  STARTED,
  /** A run with this ID existed before. Its workflow and input were not compared or changed. */
  ALREADY_EXISTS
}
