package dev.mailrun.verification.check;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.mailrun.verification.promise.Promise;
import java.util.Arrays;
import java.util.stream.Collectors;

/** A group of related checks on one run. */
abstract class RunCheck {
  final RunTrace run;
  final Findings findings;

  RunCheck(RunTrace run, Findings findings) {
    this.run = run;
    this.findings = findings;
  }

  static String formatMessage(MessageOrBuilder message) {
    return TextFormat.printer().emittingSingleLine(true).printToString(message).strip();
  }

  abstract void checkRun();

  /** Counts one check. If it does not hold, reports {@code violation} with {@code evidence}. */
  final boolean expect(Promise promise, boolean holds, String violation, Object... evidence) {
    return findings.expect(
        promise,
        holds,
        run.getRunId(),
        () ->
            violation
                + Arrays.stream(evidence)
                    .map(RunCheck::formatEvidence)
                    .collect(Collectors.joining()));
  }

  private static String formatEvidence(Object evidence) {
    String text =
        evidence instanceof MessageOrBuilder message ? formatMessage(message) : evidence.toString();
    return " [" + text.substring(0, Math.min(text.length(), 400)) + "]";
  }
}
