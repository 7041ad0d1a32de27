package dev.mailrun.sidecar;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.sdk.internal.codec.JsonFactories;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The frames to and from the host, and the channels that share them. */
final class HostConnection {
  static final int MAX_FRAME_BYTES = 64 << 20;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactories.createBuilder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(MAX_FRAME_BYTES).build())
              .build());

  private final DataInputStream input;
  private final DataOutputStream output;
  private final Consumer<IOException> onWriteFailure;
  private final Map<Long, Channel> channels = new ConcurrentHashMap<>();
  private final AtomicLong lastChannelId = new AtomicLong();

  /** {@code onWriteFailure} ends the process, so that no handler or step gets the exception. */
  HostConnection(InputStream input, OutputStream output, Consumer<IOException> onWriteFailure) {
    this.input = new DataInputStream(new BufferedInputStream(input, BUFFER_BYTES));
    this.output = new DataOutputStream(new BufferedOutputStream(output, BUFFER_BYTES));
    this.onWriteFailure = onWriteFailure;
  }

  /** Reads the next frame. Only one thread may call it. */
  Message readMessage() throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_FRAME_BYTES) {
      throw new IOException(
          "a frame has %s bytes; the limit is %d"
              .formatted(Integer.toUnsignedString(length), MAX_FRAME_BYTES));
    }
    var frame = new byte[length];
    input.readFully(frame);
    var message = new Message(MAPPER.readTree(frame), length);
    if (!message.node().path("type").isTextual()) {
      throw new IOException("a frame is not a JSON object with a type");
    }
    return message;
  }

  void writeMessage(ObjectNode message) {
    try {
      synchronized (output) {
        // While the host does not read, the waiting threads hold no copies of their values.
        byte[] frame = MAPPER.writeValueAsBytes(message);
        output.writeInt(frame.length);
        output.write(frame);
        output.flush();
      }
    } catch (IOException e) {
      onWriteFailure.accept(e);
    }
  }

  /** Passes {@code message} to the thread of its channel. */
  void deliverMessage(Message message) throws IOException {
    long channelId = message.node().path("channel").asLong();
    Channel channel = channels.get(channelId);
    if (channel == null || !channel.acceptMessage(message)) {
      throw new IOException("channel " + channelId + " does not expect a message");
    }
  }

  Channel openChannel() {
    var channel = new Channel(lastChannelId.incrementAndGet());
    channels.put(channel.id, channel);
    return channel;
  }

  /** The messages between one thread of the sidecar and one of the host, which alternate. */
  final class Channel implements AutoCloseable {
    private final long id;
    private final BlockingQueue<Message> inbox = new ArrayBlockingQueue<>(1);
    private volatile @Nullable Runnable startListener;

    private Channel(long id) {
      this.id = id;
    }

    /** The reading thread runs {@code listener} when the host reports the start of an attempt. */
    void setStartListener(Runnable listener) {
      startListener = listener;
    }

    private boolean acceptMessage(Message message) {
      Runnable listener = startListener;
      if (listener == null || !message.getType().equals("attemptStarted")) {
        return inbox.offer(message);
      }
      startListener = null;
      listener.run();
      return true;
    }

    void send(ObjectNode message) {
      writeMessage(message.put("channel", id));
    }

    /** Returns null if no message comes soon. */
    @Nullable Message poll() throws InterruptedException {
      return inbox.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
      channels.remove(id);
    }
  }
}
