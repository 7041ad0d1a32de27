package dev.mailrun.bench.model;

import java.util.ArrayList;
import java.util.List;

/** Collects what went wrong. It is thread-safe, and keeps the text of the first findings only. */
public final class Findings {
  private static final int MAX_EXAMPLES = 20;

  private final List<String> wrongAnswers = new ArrayList<>();
  private final List<String> incompleteChecks = new ArrayList<>();
  private long wrongAnswerCount;
  private long incompleteCheckCount;

  /** Records an answer or a state that contradicts what the cluster confirmed. */
  public synchronized void addWrongAnswer(String runId, String description) {
    if (wrongAnswerCount++ < MAX_EXAMPLES) {
      wrongAnswers.add("WRONG " + runId + ": " + description);
    }
  }

  /** Records that a run could not be judged. */
  public synchronized void addIncompleteCheck(String runId, String description) {
    if (incompleteCheckCount++ < MAX_EXAMPLES) {
      incompleteChecks.add("UNCHECKED " + runId + ": " + description);
    }
  }

  public synchronized long getWrongAnswerCount() {
    return wrongAnswerCount;
  }

  public synchronized long getIncompleteCheckCount() {
    return incompleteCheckCount;
  }

  /** Returns the examples, with control characters replaced. */
  public synchronized List<String> getExamples() {
    var examples = new ArrayList<>(wrongAnswers);
    examples.addAll(incompleteChecks);
    examples.replaceAll(text -> text.replaceAll("\\p{Cc}", "?"));
    return examples;
  }
}
