package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.Task;
import dev.mailrun.transport.client.NodeConnection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the part of a history that its task does not carry. While the handler replays one page, the
 * node already reads the next, if the worker's budget of such pages allows it.
 */
final class HistoryPager {
  private static final int MAX_PAGE_ENTRIES = 4096;

  private final TaskHost host;
  private final NodeSession session;
  private final Task task;
  private @Nullable PageRequest readAhead;

  HistoryPager(TaskHost host, NodeSession session, Task task) {
    this.host = host;
    this.session = session;
    this.task = task;
  }

  /**
   * Passes entries from {@code fromPosition} on to {@code callback}, or none if the node refuses or
   * the run has left the task's generation. If the connection closes, there is no call.
   */
  void readPage(int fromPosition, int historyLength, Consumer<List<HistoryEntry>> callback) {
    PageRequest request = takeReadAhead();
    if (request == null || request.fromPosition != fromPosition) {
      request = sendRequest(fromPosition, historyLength);
    }
    request.setCallback(
        entries -> {
          int nextPosition = fromPosition + entries.size();
          if (!entries.isEmpty() && nextPosition < historyLength && host.reserveReadAhead()) {
            readAhead = sendRequest(nextPosition, historyLength);
          }
          callback.accept(entries);
        });
  }

  void close() {
    takeReadAhead();
  }

  private @Nullable PageRequest takeReadAhead() {
    PageRequest request = readAhead;
    if (request != null) {
      readAhead = null;
      host.releaseReadAhead();
    }
    return request;
  }

  private PageRequest sendRequest(int fromPosition, int historyLength) {
    var read =
        ReadHistory.newBuilder()
            .setFromPosition(fromPosition)
            .setLimit(Math.min(MAX_PAGE_ENTRIES, historyLength - fromPosition))
            .setIncludePayloads(true);
    var query = Query.newBuilder().setRunId(task.getRunId()).setReadHistory(read);
    var request = new PageRequest(fromPosition);
    session.sendRequest(request, Request.newBuilder().setQuery(query));
    return request;
  }

  /** Calls its callback once it has both the callback and the response. */
  private final class PageRequest implements NodeConnection.ResponseHandler {
    final int fromPosition;
    private @Nullable List<HistoryEntry> entries;
    private @Nullable Consumer<List<HistoryEntry>> callback;

    PageRequest(int fromPosition) {
      this.fromPosition = fromPosition;
    }

    void setCallback(Consumer<List<HistoryEntry>> callback) {
      this.callback = callback;
      completeIfReady();
    }

    @Override
    public void onResponse(Response response) {
      session.onRequestAnswered();
      QueryResult page = response.getQueryResult();
      boolean isOfTask =
          page.getRun().getInstanceId() == task.getInstanceId()
              && page.getRun().getGeneration() == task.getGeneration();
      entries = isOfTask ? page.getHistoryList() : List.of();
      completeIfReady();
    }

    @Override
    public void onConnectionLost(boolean sent, CommandResult reason) {
      // The session has already ended all of its tasks.
    }

    private void completeIfReady() {
      if (entries != null && callback != null) {
        callback.accept(entries);
      }
    }
  }
}
