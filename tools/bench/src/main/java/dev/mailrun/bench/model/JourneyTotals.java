package dev.mailrun.bench.model;

/** What the handler of a long run must report, given the sends that were acknowledged. */
public record JourneyTotals(String runId, long scanCount, long weightGrams, long digest) {}
