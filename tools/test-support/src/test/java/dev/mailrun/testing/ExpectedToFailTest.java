package dev.mailrun.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedToFailTest {
  interface Sample {
    @ExpectedToFail(reason = "a slow node", messagePattern = "timeout.*late")
    void timeoutIsOnTime();
  }

  @Test
  void expectedErrorSkipsTheTest() {
    assertThat(runThrowing(new AssertionError("the timeout was\n5 s late")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("a slow node");
  }

  @Test
  void otherErrorsAndExceptionsFailTheTest() {
    var error = new AssertionError("the cluster did not form");
    var exception = new TimeoutException("timeout: too late");

    assertThat(runThrowing(error)).isSameAs(error);
    assertThat(runThrowing(exception)).isSameAs(exception);
  }

  @Test
  void successFailsTheTest() {
    assertThat(runTest(() -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("The test passed");
  }

  private static Throwable runThrowing(Throwable failure) {
    return runTest(
        () -> {
          throw failure;
        });
  }

  private static Throwable runTest(Invocation<Void> test) {
    return catchThrowable(
        () ->
            ExpectedToFailExtension.verifyFailure(
                test,
                Sample.class.getMethod("timeoutIsOnTime").getAnnotation(ExpectedToFail.class)));
  }
}
