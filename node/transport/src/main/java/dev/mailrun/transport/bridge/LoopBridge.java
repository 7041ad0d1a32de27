package dev.mailrun.transport.bridge;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the sockets of one loop to handlers on another, and bounds the input between the two.
 * Each loop runs the tasks of the other in order, so the events of a connection keep their order.
 */
public final class LoopBridge {
  private static final Logger LOG = LoggerFactory.getLogger(LoopBridge.class);

  /** The heap of a queued frame besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  /**
   * The settings of a bridge.
   *
   * @param windowBytes the output of one connection, and the input of all, that may wait for the
   *     other loop
   * @param failureListener receives a handler's exception that closes only its connection
   */
  public record Settings(int windowBytes, Consumer<Exception> failureListener) {
    public static final Settings DEFAULT = new Settings(2 << 20, LoopBridge::logFailure);

    public Settings withWindowBytes(int byteCount) {
      return new Settings(byteCount, failureListener);
    }
  }

  final EventLoop handlerLoop;
  final EventLoop socketLoop;
  final Settings settings;

  /** The input that the socket loop has queued and the handler loop has not handled. */
  private final AtomicLong inputBytes = new AtomicLong();

  /** Confined to the socket loop. */
  private final List<SocketEnd> pausedEnds = new ArrayList<>();

  public LoopBridge(EventLoop handlerLoop, EventLoop socketLoop, Settings settings) {
    this.handlerLoop = handlerLoop;
    this.socketLoop = socketLoop;
    this.settings = settings;
  }

  /**
   * Returns the handler of a socket that was just accepted. It is called on the socket loop, and
   * calls {@code handlerFactory} on the handler loop.
   */
  public ConnectionHandler accept(Supplier<ConnectionHandler> handlerFactory) {
    var handlerEnd = new HandlerEnd(this);
    handlerLoop.execute(() -> handlerEnd.setHandler(handlerFactory.get()));
    return handlerEnd.socketEnd;
  }

  /** Is called on the handler loop, and calls {@code connector} on the socket loop. */
  Connection connect(ConnectionHandler handler, Function<ConnectionHandler, Connection> connector) {
    var handlerEnd = new HandlerEnd(this);
    handlerEnd.setHandler(handler);
    SocketEnd socketEnd = handlerEnd.socketEnd;
    socketLoop.execute(() -> socketEnd.setSocket(connector.apply(socketEnd)));
    return handlerEnd;
  }

  /** Passes the handling of a frame of {@code sizeBytes} from {@code source} to its loop. */
  void queueInput(SocketEnd source, int sizeBytes, Runnable task) {
    long chargedBytes = (long) sizeBytes + FRAME_OVERHEAD_BYTES;
    inputBytes.addAndGet(chargedBytes);
    pauseIfFull(source);
    handlerLoop.execute(
        () -> {
          task.run();
          releaseInput(chargedBytes);
        });
  }

  /**
   * Stops reading from {@code source} while the window is full. The count must later fall below
   * half of the window, and the task that resumes reading then follows this one.
   */
  void pauseIfFull(SocketEnd source) {
    if (inputBytes.get() > settings.windowBytes() && source.pauseReading()) {
      pausedEnds.add(source);
    }
  }

  private void releaseInput(long chargedBytes) {
    long remainingBytes = inputBytes.addAndGet(-chargedBytes);
    long resumeBytes = settings.windowBytes() / 2;
    if (remainingBytes <= resumeBytes && remainingBytes + chargedBytes > resumeBytes) {
      socketLoop.execute(this::resumeReading);
    }
  }

  private void resumeReading() {
    List<SocketEnd> ends = List.copyOf(pausedEnds);
    pausedEnds.clear();
    ends.forEach(SocketEnd::resumeReading);
  }

  private static void logFailure(Exception failure) {
    if (failure instanceof InvalidProtocolBufferException) {
      LOG.debug("Closing a connection after a malformed frame", failure);
    } else {
      LOG.error("Closing a connection after a frame failed", failure);
    }
  }
}
