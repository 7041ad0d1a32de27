package dev.mailrun.sidecar;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sidecar.ReceivedValueCodec.ReceivedValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The events and children of one execution, which the host names by their indexes. Each is kept
 * until the host releases it, so a handler needs memory only for what it still refers to.
 */
final class ReceivedValues {
  private final Map<Integer, Received<?>> events = new HashMap<>();
  private final Map<Integer, ChildRun<ReceivedValue>> children = new HashMap<>();
  private int eventCount;
  private int childCount;

  /** Drops the values that {@code call} lists as released. */
  synchronized void releaseValues(Message call) {
    for (Message reference : call.getObjects("released")) {
      if (reference.has("child")) {
        children.remove(reference.getInt("child"));
      } else {
        events.remove(reference.getInt("event"));
      }
    }
  }

  synchronized ArrayNode addEvents(List<? extends Received<?>> received) {
    ArrayNode array = Message.JSON.arrayNode();
    for (Received<?> event : received) {
      ObjectNode node =
          array
              .addObject()
              .put("event", eventCount)
              .put("name", event.name())
              .put("sequence", event.sequence())
              .put("referenceId", event.referenceId().value())
              .put("acceptedAt", event.acceptedAt().toEpochMilli())
              .put("key", event.key().orElse(null));
      node.set("headers", Message.formatMap(event.headers()));
      events.put(eventCount++, event);
    }
    return array;
  }

  synchronized ArrayNode addChildren(List<ChildRun<ReceivedValue>> started) {
    ArrayNode array = Message.JSON.arrayNode();
    for (ChildRun<ReceivedValue> child : started) {
      array
          .addObject()
          .put("child", childCount)
          .put("runId", child.runId())
          .put("eventName", Limits.CHILD_EVENT_PREFIX + child.runId());
      children.put(childCount++, child);
    }
    return array;
  }

  synchronized Received<?> getEvent(Message reference) {
    return getElement(events, reference, "event");
  }

  synchronized ChildRun<ReceivedValue> getChild(Message reference) {
    return getElement(children, reference, "child");
  }

  /** Returns the payload of the call's event or the result of its child, or records a rejection. */
  JsonNode readPayload(Message call) {
    Supplier<ReceivedValue> decoding =
        call.has("child")
            ? getChild(call)::awaitResult
            : () -> getEvent(call).payloadAs(ReceivedValue.class);
    ReceivedValue received =
        call.has("rejection")
            ? ReceivedValueCodec.callWithRejection(call.getText("rejection"), decoding)
            : decoding.get();
    return Message.formatValue(received.value());
  }

  private static <T> T getElement(Map<Integer, T> elements, Message reference, String field) {
    int index = reference.getInt(field);
    T element = elements.get(index);
    if (element == null) {
      throw new IllegalArgumentException(field + " " + index + " is unknown to this execution");
    }
    return element;
  }
}
