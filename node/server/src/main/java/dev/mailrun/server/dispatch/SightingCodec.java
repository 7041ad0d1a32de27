package dev.mailrun.server.dispatch;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.Limits;
import dev.mailrun.server.dispatch.wire.DiscoveryMessage;
import dev.mailrun.server.dispatch.wire.WorkerSighting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts the sightings of a gossip round to messages of bounded size, and back. A workflow has up
 * to 32 sightings, and a name up to 512 bytes, so a message and the heap hold each name only once.
 */
final class SightingCodec {
  /** Nodes of earlier versions do not read {@code DiscoveryMessage.names}. */
  private static final int FIRST_VERSION_WITH_NAME_TABLE = 5;

  private final List<DiscoveryMessage> messages = new ArrayList<>();
  private final Map<String, Integer> numbersByName = new HashMap<>();
  private DiscoveryMessage.Builder message = DiscoveryMessage.newBuilder();
  private long messageBytes;

  private SightingCodec() {}

  /** Returns messages that each end with the sighting that reaches {@link Limits#PAGE_BYTES}. */
  static List<DiscoveryMessage> encodeSightings(
      List<WorkerSighting> sightings, int stateMachineVersion) {
    var codec = new SightingCodec();
    for (WorkerSighting sighting : sightings) {
      codec.addSighting(
          stateMachineVersion >= FIRST_VERSION_WITH_NAME_TABLE
              ? codec.replaceNames(sighting)
              : sighting);
    }
    codec.finishMessage();
    return codec.messages;
  }

  static List<WorkerSighting> decodeSightings(DiscoveryMessage message)
      throws InvalidProtocolBufferException {
    List<String> names = message.getNamesList().stream().map(String::intern).toList();
    List<WorkerSighting> sightings = new ArrayList<>(message.getSightingsCount());
    for (WorkerSighting sighting : message.getSightingsList()) {
      sightings.add(
          sighting.toBuilder()
              .setWorkflow(resolveName(names, sighting.getWorkflowNumber(), sighting.getWorkflow()))
              .setBuildId(resolveName(names, sighting.getBuildNumber(), sighting.getBuildId()))
              .clearWorkflowNumber()
              .clearBuildNumber()
              .build());
    }
    return sightings;
  }

  private static String resolveName(List<String> names, int number, String inlineName)
      throws InvalidProtocolBufferException {
    if (number < 0 || number > names.size()) {
      throw new InvalidProtocolBufferException(
          "A sighting refers to name " + number + " of " + names.size());
    }
    return number == 0 ? inlineName.intern() : names.get(number - 1);
  }

  private WorkerSighting replaceNames(WorkerSighting sighting) {
    return sighting.toBuilder()
        .clearWorkflow()
        .clearBuildId()
        .setWorkflowNumber(numbersByName.computeIfAbsent(sighting.getWorkflow(), this::addName))
        .setBuildNumber(numbersByName.computeIfAbsent(sighting.getBuildId(), this::addName))
        .build();
  }

  private int addName(String name) {
    messageBytes += CodedOutputStream.computeStringSize(DiscoveryMessage.NAMES_FIELD_NUMBER, name);
    return message.addNames(name).getNamesCount();
  }

  private void addSighting(WorkerSighting sighting) {
    message.addSightings(sighting);
    messageBytes +=
        CodedOutputStream.computeMessageSize(DiscoveryMessage.SIGHTINGS_FIELD_NUMBER, sighting);
    if (messageBytes >= Limits.PAGE_BYTES) {
      finishMessage();
    }
  }

  private void finishMessage() {
    if (message.getSightingsCount() > 0) {
      messages.add(message.build());
      message = DiscoveryMessage.newBuilder();
      numbersByName.clear();
      messageBytes = 0;
    }
  }
}
