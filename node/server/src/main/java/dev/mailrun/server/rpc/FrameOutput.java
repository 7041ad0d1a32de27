package dev.mailrun.server.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;

/**
 * The next frame of a session. If the node loop has to serialize it, responses and tasks are
 * serialized when they are added, while their objects are in the processor's cache.
 */
final class FrameOutput {
  /** A larger task consists mostly of stored blocks, which are copied only once, into the frame. */
  private static final int MAX_COPIED_TASK_BYTES = 8 << 10;

  /** All other fields. */
  final NodeFrame.Builder header = NodeFrame.newBuilder();

  private final Field.Builder responses = Field.newBuilder();
  private final Field.Builder tasks = Field.newBuilder();
  private final boolean serializesEarly;
  private int sizeBytes;

  FrameOutput(boolean serializesEarly) {
    this.serializesEarly = serializesEarly;
  }

  void addResponse(Response response) {
    if (serializesEarly) {
      addMessage(responses, response);
    } else {
      header.addResponses(response);
      sizeBytes += response.getSerializedSize();
    }
  }

  void addTask(Task task) {
    if (serializesEarly && task.getSerializedSize() <= MAX_COPIED_TASK_BYTES) {
      addMessage(tasks, task);
    } else {
      header.addTasks(task);
      sizeBytes += task.getSerializedSize();
    }
  }

  void addTaskNotice(TaskNotice notice) {
    header.addTaskNotices(notice);
    sizeBytes += notice.getSerializedSize();
  }

  boolean isFull() {
    return sizeBytes >= Limits.PAGE_BYTES;
  }

  /** Returns a message whose serialized form is that of the whole {@link NodeFrame}. */
  MessageLite buildFrame() {
    return header
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(NodeFrame.RESPONSES_FIELD_NUMBER, responses.build())
                .addField(NodeFrame.TASKS_FIELD_NUMBER, tasks.build())
                .build())
        .build();
  }

  private void addMessage(Field.Builder field, MessageLite message) {
    field.addLengthDelimited(message.toByteString());
    sizeBytes += message.getSerializedSize();
  }
}
