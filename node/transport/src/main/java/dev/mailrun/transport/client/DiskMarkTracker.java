package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.DiskMark;
import dev.mailrun.protocol.HeldDiskMarks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far the nodes have synced their logs, and tells each node when it connects. A node
 * on a restored volume learns from that what it has lost, and a rebooted one that it has not.
 *
 * <p>A node sends its own mark only after it has seen those that this process holds, so that mark
 * replaces them. A mark that a peer passes on replaces only an earlier one of the same incarnation.
 * If it is of another incarnation than a connected node's, that node is told at once: a peer that
 * cannot reach a restored node may be the only one that knows what it has lost.
 */
public final class DiskMarkTracker {
  /** The limit of {@code HeldDiskMarks.marks}. */
  public static final int MAX_MARKS_PER_NODE = 4;

  private static final int MAX_NODE_COUNT = 4_096;

  /** Above the longest interval between the connection attempts of a worker or a client. */
  private static final long MAX_CONTACT_INTERVAL_NANOS = SECONDS.toNanos(7);

  private static final class HeldMarks {
    final List<DiskMark> marks = new ArrayList<>();

    /** Where the node sent its own mark. Null if it has sent none, or after an interruption. */
    @Nullable String address;

    /** The time of the last frame from that address, or of the last attempt to connect to it. */
    long contactNanos;

    /**
     * The incarnation of the last mark that the node sent itself, or 0 after it has reconnected.
     */
    long incarnationId;
  }

  /** In the order of their last use. */
  private final Map<Integer, HeldMarks> marksByNodeId = new LinkedHashMap<>(16, 0.75f, true);

  /** The latest open connection on which each node has asked for marks. */
  private final Map<Integer, NodeConnection> connectionsByNodeId = new HashMap<>();

  void addConnection(int nodeId, NodeConnection connection) {
    connectionsByNodeId.put(nodeId, connection);
  }

  void removeConnection(int nodeId, NodeConnection connection) {
    connectionsByNodeId.remove(nodeId, connection);
  }

  /**
   * Sends {@code mark} to its node, if that is connected. Otherwise it goes with the next hello.
   */
  void forwardMark(DiskMark mark) {
    NodeConnection connection = connectionsByNodeId.get(mark.getNodeId());
    if (connection != null) {
      connection.flush(); // A pending answer to the node's first frame must stay as it is.
      connection.editNextFrame().setHeldDiskMarks(HeldDiskMarks.newBuilder().addMarks(mark));
    }
  }

  /**
   * Stores the marks in a frame from the node {@code senderId} at {@code address}.
   *
   * @return the new marks that may be of an earlier process of their node
   */
  List<DiskMark> recordMarks(int senderId, String address, List<DiskMark> marks, long nowNanos) {
    List<DiskMark> unseenMarks = new ArrayList<>();
    for (DiskMark mark : marks) {
      HeldMarks held = marksByNodeId.computeIfAbsent(mark.getNodeId(), nodeId -> new HeldMarks());
      if (mark.getNodeId() == senderId) {
        held.marks.clear();
        held.address = address;
        held.contactNanos = nowNanos;
        held.incarnationId = mark.getIncarnationId();
      }
      if (addMark(held.marks, mark) && mark.getIncarnationId() != held.incarnationId) {
        unseenMarks.add(mark);
      }
      if (marksByNodeId.size() > MAX_NODE_COUNT) {
        marksByNodeId.remove(marksByNodeId.keySet().iterator().next());
      }
    }
    return unseenMarks;
  }

  /** Returns whether {@code marks} changed. The oldest stays, as the node may not have seen it. */
  private static boolean addMark(List<DiskMark> marks, DiskMark mark) {
    for (int index = 0; index < marks.size(); index++) {
      if (marks.get(index).getIncarnationId() == mark.getIncarnationId()) {
        boolean isLater = marks.get(index).getPosition() < mark.getPosition();
        if (isLater) {
          marks.set(index, mark);
        }
        return isLater;
      }
    }
    if (marks.size() == MAX_MARKS_PER_NODE) {
      marks.remove(1);
    }
    marks.add(mark);
    return true;
  }

  /** Notes when a connection to {@code nodeId} that has closed received its last frame. */
  void recordLastFrame(int nodeId, long frameNanos) {
    HeldMarks held = marksByNodeId.get(nodeId);
    if (held != null && frameNanos - held.contactNanos > 0) {
      held.contactNanos = frameNanos;
    }
  }

  void recordConnectionAttempt(String address, long nowNanos) {
    for (HeldMarks held : marksByNodeId.values()) {
      if (address.equals(held.address)) {
        recordContact(held, nowNanos);
      }
    }
  }

  private static void recordContact(HeldMarks held, long nowNanos) {
    if (nowNanos - held.contactNanos > MAX_CONTACT_INTERVAL_NANOS) {
      held.address = null;
    }
    held.contactNanos = nowNanos;
  }

  /** Returns the answer to the first frame of a connection to {@code nodeId}. */
  HeldDiskMarks describeMarks(int nodeId, long nowNanos) {
    HeldMarks held = marksByNodeId.get(nodeId);
    if (held == null) {
      return HeldDiskMarks.getDefaultInstance();
    }
    recordContact(held, nowNanos);
    boolean uninterrupted = held.address != null;
    // The node is running, so these marks are outdated even if its new one never arrives.
    held.address = null;
    held.incarnationId = 0;
    return HeldDiskMarks.newBuilder()
        .addAllMarks(held.marks)
        .setUninterrupted(uninterrupted)
        .build();
  }
}
