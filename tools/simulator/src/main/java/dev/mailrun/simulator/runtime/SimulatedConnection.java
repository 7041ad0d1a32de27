package dev.mailrun.simulator.runtime;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Its frames arrive in order; they wait while the link is blocked, and
 * are lost if either end closes abruptly. A frame for an end that no longer exists causes a reset.
 */
final class SimulatedConnection implements Connection {
  private static final int HIGH_WATER_BYTES = 64 << 10;
  private static final long PARTIAL_FRAME_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final Latency RETRANSMISSION_DELAY = Latency.ofMillis(1, 200);
  private static final Latency REPEAT_DELAY = Latency.ofMillis(0, 1_500);

  private static final Duration SYN_INTERVAL = Duration.ofSeconds(1);

  /** A handshake frame is never dropped or repeated, which a peer could not distinguish. */
  private static final int HANDSHAKE_FRAME_COUNT = 1;

  private sealed interface Segment {}

  private enum Control implements Segment {
    OPEN,
    CLOSE
  }

  @SuppressWarnings("ArrayRecordComponent") // The receiver takes ownership of the array.
  private record Frame(byte[] bytes) implements Segment {}

  private record QueuedSegment(long arrivalNanos, Segment segment) {}

  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final String listenAddress;
  private final Queue<QueuedSegment> outbound = new ArrayDeque<>();
  private @Nullable ConnectionHandler handler;
  private @Nullable SimulatedConnection peer;
  private int outboundBytes;
  private int sentFrameCount;
  private long retransmissionCount;
  private boolean transmitting;
  private boolean reading = true;
  private boolean closed;

  private SimulatedConnection(SimulatedProcess process, String listenAddress) {
    this.process = process;
    this.network = process.machine.network;
    this.listenAddress = listenAddress;
    process.connections.add(this);
  }

  static Connection connect(SimulatedProcess process, String address, ConnectionHandler handler) {
    SimulatedConnection connection = new SimulatedConnection(process, address);
    connection.handler = handler;
    connection.network.scheduler.scheduleAt(
        connection.drawArrivalNanos(), () -> connection.attemptConnect(1));
    return connection;
  }

  private long drawArrivalNanos() {
    Machine remote = peer == null ? network.findMachine(listenAddress) : peer.process.machine;
    // A test may add the remote machine while the connection is being opened.
    return network.drawArrivalNanos(process.machine, remote == null ? process.machine : remote);
  }

  private void attemptConnect(int attempt) {
    if (closed) {
      return;
    }
    Machine local = process.machine;
    Machine remote = network.getMachine(listenAddress);
    SimulatedNetwork.Listener listener = network.findListener(listenAddress);
    if (SYN_INTERVAL.toMillis() * (attempt - 1) >= Network.CONNECT_TIMEOUT_MILLIS) {
      abort("Connection timed out");
    } else if (!network.canDeliver(local, remote) || !network.canDeliver(remote, local)) {
      network.scheduler.schedule(SYN_INTERVAL, () -> attemptConnect(attempt + 1));
    } else if (listener == null) {
      abort("Connection refused");
    } else {
      SimulatedConnection accepted = new SimulatedConnection(listener.process(), listenAddress);
      accepted.peer = this;
      peer = accepted;
      accepted.enqueue(Control.OPEN);
      listener.process().runNow(() -> accepted.accept(listener));
      startTransmission();
    }
  }

  private void accept(SimulatedNetwork.Listener listener) {
    if (!closed) {
      handler = listener.handlerFactory().get();
      handler.onOpen(this);
    }
  }

  @Override
  public void send(MessageLite message) {
    if (closed) {
      return;
    }
    network.onFrameSent(message);
    byte[] bytes = process.machine.frameTransformer.apply(message).toByteArray();
    network.scheduler.addToTraceHash(Arrays.hashCode(bytes));
    Machine machine = process.machine;
    if (++sentFrameCount > HANDSHAKE_FRAME_COUNT
        && machine.peerFrameFaultProbability > 0
        && listenAddress.endsWith(SimulatedNetwork.PEER_PORT_SUFFIX)
        && machine.random.nextDouble() < machine.peerFrameFaultProbability) {
      if (machine.random.nextBoolean()) {
        return;
      }
      Frame repeated = new Frame(bytes.clone());
      network.scheduler.schedule(REPEAT_DELAY.draw(machine.random), () -> enqueue(repeated));
    }
    enqueue(new Frame(bytes));
  }

  private void enqueue(Segment segment) {
    if (!closed) {
      long arrivalNanos = drawArrivalNanos() + process.machine.enqueueFrame(getSizeBytes(segment));
      long lossDelayNanos = process.machine.drawLossDelayNanos();
      retransmissionCount += Long.signum(lossDelayNanos);
      outbound.add(new QueuedSegment(arrivalNanos + lossDelayNanos, segment));
      outboundBytes += getSizeBytes(segment);
      startTransmission();
      for (long remainingNanos = process.machine.getTransferNanos(getSizeBytes(segment));
          remainingNanos > PARTIAL_FRAME_INTERVAL_NANOS;
          remainingNanos -= PARTIAL_FRAME_INTERVAL_NANOS) {
        network.scheduler.scheduleAt(arrivalNanos - remainingNanos, this::transmitPart);
      }
    }
  }

  private void transmitPart() {
    SimulatedConnection receiver = peer;
    if (receiver != null
        && !outbound.isEmpty()
        && receiver.reading
        && network.canDeliver(process.machine, receiver.process.machine)) {
      receiver.process.runNow(
          () -> {
            if (!receiver.closed && receiver.handler != null) {
              receiver.handler.onPartialFrame(receiver);
            }
          });
    }
  }

  private static int getSizeBytes(Segment segment) {
    return segment instanceof Frame frame ? frame.bytes().length : 0;
  }

  private void startTransmission() {
    if (!transmitting && peer != null && !outbound.isEmpty()) {
      transmitting = true;
      network.scheduler.scheduleAt(outbound.element().arrivalNanos(), this::transmit);
    }
  }

  void scheduleRetransmission() {
    network.scheduler.schedule(RETRANSMISSION_DELAY.draw(process.machine.random), this::transmit);
  }

  private void transmit() {
    SimulatedConnection receiver = Objects.requireNonNull(peer);
    if (outbound.isEmpty()) {
      return;
    }
    if (!network.canDeliver(process.machine, receiver.process.machine)) {
      network.addStalledConnection(this);
      return;
    }
    transmitting = false;
    if (receiver.closed) {
      // What the receiver sent before it closed is still delivered, ahead of its CLOSE.
      if (receiver.outbound.isEmpty()) {
        abort("Connection reset by peer");
      }
    } else if (receiver.reading) {
      Segment segment = outbound.remove().segment();
      releaseBuffer(getSizeBytes(segment));
      startTransmission();
      receiver.process.runNow(() -> receiver.receive(segment));
    }
  }

  private void releaseBuffer(int sizeBytes) {
    boolean wasWritable = isWritable();
    outboundBytes -= sizeBytes;
    if (!wasWritable && isWritable()) {
      process.execute(
          () -> {
            if (!closed) {
              Objects.requireNonNull(handler).onWritable(this);
            }
          });
    }
  }

  private void receive(Segment segment) {
    if (closed) {
      return;
    }
    ConnectionHandler receiver = Objects.requireNonNull(handler);
    switch (segment) {
      case Control.OPEN -> receiver.onOpen(this);
      case Control.CLOSE -> {
        discard();
        receiver.onClose(this, null);
      }
      case Frame frame -> {
        try {
          receiver.onFrame(this, frame.bytes());
        } catch (InvalidProtocolBufferException e) {
          throw new UncheckedIOException("an intact frame was rejected as malformed", e);
        }
      }
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && outboundBytes <= HIGH_WATER_BYTES;
  }

  @Override
  public long getRetransmissionCount() {
    return retransmissionCount;
  }

  @Override
  public void setReading(boolean enabled) {
    reading = enabled;
    if (enabled && peer != null) {
      peer.startTransmission();
    }
  }

  @Override
  public void close() {
    if (!closed) {
      enqueue(Control.CLOSE);
      markClosed();
      notifyClosed(null);
    }
  }

  /** Loses the frames in flight in both directions, and tells both ends. */
  void reset() {
    abort("Connection reset");
    if (peer != null) {
      peer.abort("Connection reset");
    }
  }

  private void abort(String reason) {
    boolean wasOpen = !closed;
    discard();
    if (wasOpen) {
      notifyClosed(new IOException(reason));
    }
  }

  /** Forgets the connection without telling either end. */
  void discard() {
    outbound.clear();
    markClosed();
  }

  private void markClosed() {
    closed = true;
    process.connections.remove(this);
    setReading(true);
  }

  private void notifyClosed(@Nullable Throwable cause) {
    process.execute(
        () -> {
          if (handler != null) {
            handler.onClose(this, cause);
          }
        });
  }
}
