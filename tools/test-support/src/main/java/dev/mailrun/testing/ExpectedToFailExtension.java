package dev.mailrun.testing;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ExpectedToFail}. */
final class ExpectedToFailExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    verifyFailure(test, method.getExecutable().getAnnotation(ExpectedToFail.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static void verifyFailure(Invocation<Void> test, ExpectedToFail expected) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError e) {
      Pattern pattern = Pattern.compile(expected.messagePattern(), Pattern.DOTALL);
      if (pattern.matcher(String.valueOf(e.getMessage())).find()) {
        abort("Known issue: " + expected.reason());
      }
      throw e;
    }
    fail("The test passed. Remove its @ExpectedToFail and its known issue in README.md");
  }
}
