package dev.mailrun.verification.order;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.OrderEvent;
import dev.mailrun.verification.trace.OrderOperation;
import dev.mailrun.verification.trace.OrderPlan;
import dev.mailrun.verification.trace.OrderSend;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.OrderView;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** A group of related checks on the complete trace of one order. */
abstract class OrderRules {
  final OrderTrace trace;
  final OrderPlan plan;
  final ClusterTimeline cluster;
  private final OrderChecker.Verdicts verdicts;

  OrderRules(OrderTrace trace, ClusterTimeline cluster, OrderChecker.Verdicts verdicts) {
    this.trace = trace;
    this.cluster = cluster;
    this.verdicts = verdicts;
    plan = trace.getPlan();
  }

  abstract void checkOrder();

  final void expect(Promise promise, boolean holds, String violation, Object... evidence) {
    verdicts.record(
        promise,
        holds,
        () ->
            violation
                + Arrays.stream(evidence).map(OrderRules::format).collect(Collectors.joining()));
  }

  final Optional<OrderView> findView(OrderView.Stage stage) {
    return trace.getViewsList().stream().filter(view -> view.getStage() == stage).findFirst();
  }

  final OrderView getView(OrderView.Stage stage) {
    return findView(stage).orElseThrow();
  }

  /** Returns the first send with {@code referenceId}. */
  final OrderSend getSend(String referenceId) {
    return trace.getSendsList().stream()
        .filter(send -> send.getReferenceId().equals(referenceId))
        .findFirst()
        .orElseThrow();
  }

  final List<OrderOperation> listResets() {
    return trace.getOperationsList().stream()
        .filter(operation -> operation.getAction().equals("reset"))
        .toList();
  }

  static List<OrderEvent> selectEvents(List<OrderEvent> events, String referenceId) {
    return events.stream().filter(event -> event.getReferenceId().equals(referenceId)).toList();
  }

  private static String format(Object evidence) {
    return " ["
        + (evidence instanceof MessageOrBuilder message
            ? TextFormat.printer().emittingSingleLine(true).printToString(message).strip()
            : evidence.toString().replace('\n', ' '))
        + "]";
  }
}
