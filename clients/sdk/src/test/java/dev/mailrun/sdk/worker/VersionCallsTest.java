package dev.mailrun.sdk.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes that the class files of the running compiler show. */
final class VersionCallsTest {
  static final class ConstantCalls {
    private static final String CARRIER = "carrier";

    static double run(WorkflowContext context) {
      context.retireVersion("zoll-\u00e4", 300);
      return 1.5 * context.getVersion(CARRIER, 1) + (1L << 40) * context.getVersion("api", 17);
    }
  }

  static final class ComputedId {
    static int run(WorkflowContext context, String changeId) {
      return context.getVersion("api", 1) + context.getVersion(changeId, 1);
    }
  }

  static final class ConditionalId {
    static int run(WorkflowContext context, boolean isExpress) {
      return context.getVersion(isExpress ? "express" : "standard", 1);
    }
  }

  static final class MethodReference {
    static BiFunction<String, Integer, Integer> run(WorkflowContext context) {
      return context::getVersion;
    }
  }

  static final class OtherMethod {
    static String run(Package library) {
      return library.getImplementationVersion() + "getVersion";
    }
  }

  @Test
  void constantIdsAreListed() {
    DeclaredChanges changes = findChanges(ConstantCalls.class);

    assertThat(changes.getChangeIdsList())
        .containsExactlyInAnyOrder("api", "carrier", "zoll-\u00e4");
    assertThat(changes.getHasUnlisted()).isFalse();
    assertThat(findChanges(OtherMethod.class)).isEqualTo(DeclaredChanges.getDefaultInstance());
  }

  @ParameterizedTest
  @ValueSource(classes = {ComputedId.class, ConditionalId.class, MethodReference.class})
  void otherCallsMayBeForAnyChange(Class<?> type) {
    assertThat(findChanges(type)).isEqualTo(VersionRules.ALL_CHANGES);
  }

  private static DeclaredChanges findChanges(Class<?> type) {
    return VersionCalls.findChanges(
        BuildIds.readClassFile(type.getClassLoader(), BuildIds.toPath(type.getName())));
  }
}
