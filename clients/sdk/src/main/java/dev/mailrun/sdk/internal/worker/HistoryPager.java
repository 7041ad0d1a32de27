package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.Task;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the part of a history that its task does not carry. While the handler replays one page, the
 * node already reads the next, if the worker has a permit for that.
 */
final class HistoryPager {
  private static final int MAX_PAGE_ENTRIES = 4096;

  /** Calls its callback once it has both the callback and the response. */
  private static final class PageRequest {
    final NodeSession session;
    final int fromPosition;
    private @Nullable Response response;
    private @Nullable Consumer<Response> callback;

    PageRequest(NodeSession session, int fromPosition) {
      this.session = session;
      this.fromPosition = fromPosition;
    }

    void setCallback(Consumer<Response> callback) {
      this.callback = callback;
      if (response != null) {
        callback.accept(response);
      }
    }

    void setResponse(Response response) {
      this.response = response;
      if (callback != null) {
        callback.accept(response);
      }
    }
  }

  private final Task task;
  private final Semaphore readAheadPermits;
  private @Nullable PageRequest readAhead;
  private boolean closed;

  HistoryPager(Task task, Semaphore readAheadPermits) {
    this.task = task;
    this.readAheadPermits = readAheadPermits;
  }

  /** Requests entries from {@code fromPosition} on. If the connection closes, there is no call. */
  void readPage(
      NodeSession session, int fromPosition, int historyLength, Consumer<Response> callback) {
    PageRequest request = takeReadAhead();
    if (request == null || request.session != session || request.fromPosition != fromPosition) {
      request = sendRequest(session, fromPosition, historyLength);
    }
    request.setCallback(
        response -> {
          int nextPosition = fromPosition + getEntries(response).size();
          if (nextPosition > fromPosition
              && nextPosition < historyLength
              && !closed
              && readAhead == null
              && readAheadPermits.tryAcquire()) {
            readAhead = sendRequest(session, nextPosition, historyLength);
          }
          callback.accept(response);
        });
  }

  /** Returns no entries if the node refused, or the run has left the task's generation. */
  List<HistoryEntry> getEntries(Response response) {
    QueryResult page = response.getQueryResult();
    boolean isOfTask =
        page.getRun().getInstanceId() == task.getInstanceId()
            && page.getRun().getGeneration() + page.getRun().getResetCount()
                == task.getGeneration();
    return isOfTask ? HistoryBlocks.expand(page.getHistoryList()) : List.of();
  }

  void close() {
    closed = true;
    takeReadAhead();
  }

  private @Nullable PageRequest takeReadAhead() {
    PageRequest request = readAhead;
    if (request != null) {
      readAhead = null;
      readAheadPermits.release();
    }
    return request;
  }

  private PageRequest sendRequest(NodeSession session, int fromPosition, int historyLength) {
    var read =
        ReadHistory.newBuilder()
            .setFromPosition(fromPosition)
            .setLimit(Math.min(MAX_PAGE_ENTRIES, historyLength - fromPosition))
            .setIncludePayloads(true)
            .setAcceptsBlocks(true)
            .setAcceptsPlainBlocks(true);
    var query = Query.newBuilder().setRunId(task.getRunId()).setReadHistory(read);
    var request = new PageRequest(session, fromPosition);
    session.sendRequest(Request.newBuilder().setQuery(query), request::setResponse);
    return request;
  }
}
