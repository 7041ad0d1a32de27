package dev.mailrun.verification.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.verification.trace.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultScheduleTest {
  /** The fault lasts from 10,000 to 40,000 ms. */
  @ParameterizedTest
  @CsvSource({
    "CRASH,    SEND,      7000,  9000",
    "CRASH,    SEND,      9990, 12000",
    "CRASH,    SEND,     20000, 22000",
    "CRASH,    DECISION,  9990, 15000",
    "CRASH,    HANDLER,  20000, 25000",
    "MINORITY, DECISION, 20000, 25000",
    "MINORITY, SEND,     20000, 45000",
    "ZONE,     SEND,      9990, 15000",
    "ZONE,     SEND,     20000, 25000",
    "RETURN,   SEND,     20000, 22000",
    "MAJORITY, DECISION, 20000, 45000",
    "MAJORITY, DECISION, 45001, 46001",
    "WORKER,   HANDLER,  20000, 23000",
    "WORKER,   SEND,     20000, 22000",
    "WORKERS,  DECISION, 20000, 21000",
    "WORKERS,  HANDLER,  20000, 45000",
  })
  void computesLimit(Fault.Scope scope, Delay delay, long startMillis, long expectedLimitMillis) {
    var schedule = new FaultSchedule(List.of(new Fault(10_000, 40_000, scope, "fault")));

    assertThat(schedule.getLimitMillis(delay, startMillis)).isEqualTo(expectedLimitMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "MAJORITY,  9000, 41000, 40000",
    "MAJORITY,  9000,  9999,  9000",
    "MAJORITY, 42000, 43000, 42000",
    "CRASH,    20000, 41000, 20000",
  })
  void findsReturnOfMajority(
      Fault.Scope scope, long startMillis, long endMillis, long expectedMillis) {
    var schedule = new FaultSchedule(List.of(new Fault(10_000, 40_000, scope, "fault")));

    assertThat(schedule.findRecoveryMillis(startMillis, endMillis)).isEqualTo(expectedMillis);
  }

  @Test
  void onlyAFaultBeforeTheLimitExtendsIt() {
    var schedule =
        new FaultSchedule(
            List.of(
                new Fault(1_000, 2_000, Fault.Scope.MAJORITY, "first"),
                new Fault(6_000, 8_000, Fault.Scope.MAJORITY, "during the recovery"),
                new Fault(13_001, 20_000, Fault.Scope.MAJORITY, "after the limit")));

    assertThat(schedule.getLimitMillis(Delay.DECISION, 1_500)).isEqualTo(13_000);
  }
}
