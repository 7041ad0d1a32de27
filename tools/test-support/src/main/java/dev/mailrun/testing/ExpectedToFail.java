package dev.mailrun.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of a known issue. It counts as skipped if it throws the expected {@link
 * AssertionError}, and fails if it throws anything else or passes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedToFailExtension.class)
public @interface ExpectedToFail {
  /** The cause of the issue, or its journal entry. */
  String reason();

  /** A regular expression that is found in the error's message. A dot also matches a newline. */
  String messagePattern();
}
