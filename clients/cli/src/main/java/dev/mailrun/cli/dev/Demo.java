package dev.mailrun.cli.dev;

import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.common.Terminal;
import dev.mailrun.cli.dev.DemoShipment.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The script of the demo. A wrong answer ends it with an exception. */
final class Demo {
  private static final int SHIPMENT_COUNT = 100;
  private static final List<Scenario> SCENARIOS = List.of(Scenario.values());

  private final DevCluster cluster;
  private final PrintWriter output;
  private final long startNanos = System.nanoTime();
  private final List<DemoShipment> shipments =
      IntStream.range(0, SHIPMENT_COUNT)
          .mapToObj(
              index ->
                  new DemoShipment("order-" + (index + 1), SCENARIOS.get(index % SCENARIOS.size())))
          .toList();

  Demo(DevCluster cluster, PrintWriter output) {
    this.cluster = cluster;
    this.output = output;
  }

  void run() throws IOException, InterruptedException {
    ApiClient client = cluster.getClient();
    List<DemoShipment> paying =
        shipments.stream().filter(shipment -> shipment.getScenario().paysInTime).toList();
    for (DemoShipment shipment : shipments) {
      shipment.start(client);
    }
    report(
        "Started %d shipments; %d of them will miss a payment deadline of %d s"
            .formatted(
                shipments.size(),
                shipments.size() - paying.size(),
                DemoShipment.PAYMENT_TIMEOUT.toSeconds()));

    sendEvents("payment", paying.subList(0, paying.size() / 2));
    ChildProcess node = cluster.getNodes().getFirst();
    kill(node);
    kill(cluster.getWorkers().getFirst());
    sendEvents("payment", paying.subList(paying.size() / 2, paying.size()));
    cancelUnpaidOrders();
    sendEvents("customs", paying);

    node.restart();
    report("Restarted " + node.getName());
    sendEvents("delivered", paying);
    for (DemoShipment shipment : shipments) {
      shipment.verify(client.selectNode(0));
    }
    report("Read every result, mailbox and history through " + node.getName());
    printSummary();
  }

  private void sendEvents(String name, List<DemoShipment> receivers)
      throws IOException, InterruptedException {
    ApiClient lastNode = cluster.getClient().selectNode(cluster.getNodes().size() - 1);
    for (DemoShipment shipment : receivers) {
      shipment.sendEvent(name, cluster.getClient(), lastNode);
    }
    report(
        "Sent %d '%s' events; %d retries through another node were answered 'duplicate'"
            .formatted(receivers.size(), name, select(receivers, Scenario.RETRIED).size()));
  }

  private void cancelUnpaidOrders() throws IOException, InterruptedException {
    List<DemoShipment> unpaid =
        shipments.stream().filter(shipment -> !shipment.getScenario().paysInTime).toList();
    for (DemoShipment shipment : unpaid) {
      shipment.waitForClose(cluster.getClient());
    }
    report(unpaid.size() + " payment waits timed out, and their handlers cancelled the orders");
    List<DemoShipment> late = select(shipments, Scenario.LATE);
    for (DemoShipment shipment : late) {
      shipment.sendLatePayment(cluster.getClient());
    }
    report(late.size() + " payments came after that, and each was refused to its sender");
  }

  private void kill(ChildProcess child) throws InterruptedException {
    child.kill();
    report("Killed %s (pid %d) with SIGKILL".formatted(child.getName(), child.getPid()));
  }

  private void printSummary() {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("SCENARIO", "SHIPMENTS", "EVENTS READ", "DUPLICATES", "REFUSED"));
    for (Scenario scenario : Scenario.values()) {
      List<DemoShipment> group = select(shipments, scenario);
      rows.add(
          List.of(
              scenario.description,
              String.valueOf(group.size()),
              formatSum(group, DemoShipment::getEventCount),
              formatSum(group, DemoShipment::getDuplicateCount),
              formatSum(group, DemoShipment::getRefusalCount)));
    }
    output.println();
    Terminal.printTable(output, rows);
    output.printf(
        "%nVerified %d shipments: each acknowledged event was read exactly once and in order, and no"
            + " unpaid freight was booked.%n",
        shipments.size());
  }

  private void report(String message) {
    output.printf(Locale.ROOT, "%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, message);
  }

  private static List<DemoShipment> select(List<DemoShipment> group, Scenario scenario) {
    return group.stream().filter(shipment -> shipment.getScenario() == scenario).toList();
  }

  private static String formatSum(List<DemoShipment> group, ToIntFunction<DemoShipment> count) {
    return String.valueOf(group.stream().mapToInt(count).sum());
  }
}
