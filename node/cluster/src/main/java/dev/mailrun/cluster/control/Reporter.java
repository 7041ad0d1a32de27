package dev.mailrun.cluster.control;

import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.ControlMessage;
import dev.mailrun.cluster.wire.NodeReport;
import dev.mailrun.cluster.wire.ReportAck;
import dev.mailrun.cluster.wire.ReportBatch;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sends this node's report once per tick, together with those that it relays. */
final class Reporter {
  private static final int MAX_PENDING_APPLICANTS = 1024;

  private final ControlContext context;
  private final ControlChannel channel;
  private final ReportRoute route;
  private final ControllerHost controllerHost;
  private final ReportCollector collector;
  private final Map<Integer, NodeReport> relayedReportsByNodeId = new TreeMap<>();
  private final Map<String, Applicant> applicantsByName = new TreeMap<>();
  private int announcementCount;

  Reporter(
      ControlContext context,
      ControlChannel channel,
      ReportRoute route,
      ControllerHost controllerHost) {
    this.context = context;
    this.channel = channel;
    this.route = route;
    this.controllerHost = controllerHost;
    this.collector = new ReportCollector(context);
  }

  /** Passes {@code applicant} on with the next report. It applies again if that gets lost. */
  void addApplicant(Applicant applicant) {
    if (applicantsByName.size() < MAX_PENDING_APPLICANTS) {
      applicantsByName.put(applicant.getNode().getName(), applicant);
    }
  }

  void sendReport() {
    int relay = relayedReportsByNodeId.isEmpty() ? route.chooseRelay() : 0;
    int destination = relay != 0 ? relay : route.chooseController();
    ReportBatch.Builder batch =
        ReportBatch.newBuilder()
            .setMapVersion(context.history().getVersion())
            .setRelay(relay != 0)
            .addReports(collector.collectReport())
            .addAllReports(relayedReportsByNodeId.values())
            .addAllApplicants(applicantsByName.values());
    relayedReportsByNodeId.clear();
    applicantsByName.clear();
    route.recordSend(destination);
    channel.send(destination, ControlMessage.newBuilder().setReports(batch));
  }

  /**
   * On the leading controller, tells one dead node per call where to report. The node may be
   * running with a map that lists no current member.
   */
  void announceController() {
    if (controllerHost.getController() == null) {
      return;
    }
    List<NodeInfo> deadNodes =
        context.getTopology().getMap().getNodesList().stream()
            .filter(node -> node.getState() == NodeState.NODE_STATE_DEAD)
            .toList();
    if (!deadNodes.isEmpty()) {
      ReportAck.Builder ack =
          ReportAck.newBuilder()
              .setMapVersion(context.history().getVersion())
              .setControllerNodeId(context.getNodeId());
      channel.send(
          deadNodes.get(Math.floorMod(announcementCount++, deadNodes.size())).getId(),
          ControlMessage.newBuilder().setReportAck(ack));
    }
  }

  void onReports(int senderId, ReportBatch batch) {
    Controller controller = controllerHost.getController();
    if (controller != null) {
      controller.addReports(batch);
    } else if (batch.getRelay()) {
      batch.getReportsList().forEach(r -> relayedReportsByNodeId.put(r.getNodeId(), r));
      batch.getApplicantsList().forEach(this::addApplicant);
    }
    ReportAck.Builder ack =
        ReportAck.newBuilder()
            .setMapVersion(context.history().getVersion())
            .setAccepted(controller != null || (batch.getRelay() && route.isConnected()))
            .setControllerNodeId(route.getControllerHint());
    channel.send(senderId, ControlMessage.newBuilder().setReportAck(ack));
  }
}
