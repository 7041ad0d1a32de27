package dev.mailrun.sidecar;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sidecar.ReceivedValueCodec.ReceivedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The events and children of one execution, which the host names by their indexes. The worker's
 * cache counts their bytes, because a Java handler may also keep all that it has received.
 */
final class ReceivedValues {
  private final List<Received<?>> events = new ArrayList<>();
  private final List<ChildRun<ReceivedValue>> children = new ArrayList<>();

  synchronized ArrayNode addEvents(List<? extends Received<?>> received) {
    ArrayNode array = Message.JSON.arrayNode();
    for (Received<?> event : received) {
      ObjectNode node =
          array
              .addObject()
              .put("event", events.size())
              .put("name", event.name())
              .put("sequence", event.sequence())
              .put("referenceId", event.referenceId().value())
              .put("acceptedAt", event.acceptedAt().toEpochMilli())
              .put("key", event.key().orElse(null));
      node.set("headers", Message.formatMap(event.headers()));
      events.add(event);
    }
    return array;
  }

  synchronized ArrayNode addChildren(List<ChildRun<ReceivedValue>> started) {
    ArrayNode array = Message.JSON.arrayNode();
    for (ChildRun<ReceivedValue> child : started) {
      array
          .addObject()
          .put("child", children.size())
          .put("runId", child.runId())
          .put("eventName", Limits.CHILD_EVENT_PREFIX + child.runId());
      children.add(child);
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

  private static <T> T getElement(List<T> elements, Message reference, String field) {
    int index = reference.getInt(field);
    if (index < 0 || index >= elements.size()) {
      throw new IllegalArgumentException(field + " " + index + " is unknown to this execution");
    }
    return elements.get(index);
  }
}
