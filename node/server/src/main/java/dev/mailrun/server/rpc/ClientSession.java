package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeProbe;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.access.Confinement;
import dev.mailrun.server.dispatch.Dispatcher;
import dev.mailrun.server.dispatch.WorkerSession;
import dev.mailrun.server.environment.Grant;
import dev.mailrun.server.partition.QueryCaller;
import dev.mailrun.server.partition.QueryExecution;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The node's end of one client or worker connection. Its output leaves as one frame per turn. */
final class ClientSession implements ConnectionHandler, WorkerSession.Link, QueryCaller {
  /**
   * Below a client's shortest silence timeout, and the time after which a worker suspects a node.
   */
  private static final long PROGRESS_REPORT_NANOS = MILLISECONDS.toNanos(200);

  private final ClientService service;
  private final Dispatcher dispatcher;
  private final Map<Long, QueryExecution> queriesByRequestId = new LinkedHashMap<>();
  private final Set<Runnable> writableListeners = new LinkedHashSet<>();
  private final AdmissionAccount admissionAccount = new AdmissionAccount();
  private @Nullable Connection connection;
  private @Nullable Connection dialBack;
  private @Nullable WorkerSession worker;
  private @Nullable RequestRelay relay;
  private final DiskMarkExchange.@Nullable Subscriber diskMarks;
  private ClientHello clientHello = ClientHello.getDefaultInstance();
  private Grant grant = Grant.NONE;
  private @Nullable FrameOutput output;
  private long lastFrameNanos;

  /** The same time on the {@link ExpiryClock}. */
  private long lastFrameMillis;

  private long lastProgressNanos;
  private OptionalLong lastSentNanos = OptionalLong.empty();

  /** Converts a time of this node to one of the worker that is not later. */
  private long workerClockOffsetNanos;

  private boolean isHandshakePending = true;
  private boolean closed;

  /** The command of the current request, if the socket's loop has validated it. */
  private @Nullable Command validCommand;

  /** Whether frames may be parsed on the socket's loop, which reads this field. */
  private volatile boolean isAuthenticated;

  ClientSession(ClientService service, Dispatcher dispatcher) {
    this.service = service;
    this.dispatcher = dispatcher;
    this.diskMarks = service.createMarkSubscriber(this::getOutput);
    dispatcher.addPendingHandshakes(1);
  }

  private void endHandshake() {
    if (isHandshakePending) {
      isHandshakePending = false;
      dispatcher.addPendingHandshakes(-1);
    }
  }

  AdmissionAccount getAdmissionAccount() {
    return admissionAccount;
  }

  Grant getGrant() {
    return grant;
  }

  Set<Permission> getPermissions() {
    return grant.permissions();
  }

  @Override
  public String getPrefix() {
    return grant.prefix();
  }

  /**
   * Closes the session if its token is revoked or has another grant. The client then reconnects.
   */
  void closeIfGrantChanged() {
    if (!getPermissions().isEmpty()
        && !service.getAuthorizer().getGrant(clientHello.getAccessToken()).equals(grant)) {
      onClose(Objects.requireNonNull(connection), null);
    }
  }

  boolean hasDivergedFrom(ClusterMap map) {
    return MapLineages.hasDiverged(map, clientHello.getLineage());
  }

  @Nullable WorkerSession getWorker() {
    return worker;
  }

  /**
   * Returns whether the client may have given up {@code request} and sent its successor, or has
   * derived its expiry from a run retention that has been shortened.
   */
  boolean isExpired(Request request) {
    ClusterMap map = service.getMap();
    long retentionMillis = map == null ? 0 : map.getSettings().getRunRetentionMs();
    return (request.hasExpiresAtNodeMillis() && lastFrameMillis >= request.getExpiresAtNodeMillis())
        || (retentionMillis > 0 && retentionMillis < request.getRequiredRunRetentionMs());
  }

  /** Returns when {@code request} expires on the event loop's clock. */
  OptionalLong getExpiryNanos(Request request) {
    return request.hasExpiresAtNodeMillis()
        ? OptionalLong.of(service.getExpiryClock().toLoopNanos(request.getExpiresAtNodeMillis()))
        : OptionalLong.empty();
  }

  long getLastFrameNanos() {
    return lastFrameNanos;
  }

  /** Returns about when the last bytes arrived. Before the hello, only whole frames count. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  @Override
  public void onOpen(Connection connection) {
    this.connection = connection;
    lastProgressNanos = service.getNanoTime();
    if (!service.add(this)) {
      reject(Results.create(ResultCode.RESULT_CODE_OVERLOADED, "Too many client connections"));
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] bytes) throws InvalidProtocolBufferException {
    recordArrival();
    endHandshake();
    if (!closed && getPermissions().isEmpty()) {
      clientHello = ClientFrames.parseHello(bytes);
      authenticate(clientHello);
    }
    if (closed || dialBack != null) {
      return; // A node sends only pings before the first answer.
    }
    isAuthenticated = true;
    acceptFrame(ClientFrames.parseFrame(bytes), new BitSet());
  }

  @Override
  public DecodedFrame decodeFrame(byte[] bytes) throws InvalidProtocolBufferException {
    if (!isAuthenticated) {
      return ConnectionHandler.super.decodeFrame(bytes);
    }
    ClientFrame frame = ClientFrames.parseFrame(bytes);
    BitSet validIndexes = ClientFrames.validateCommands(frame);
    return _ -> {
      recordArrival();
      acceptFrame(frame, validIndexes);
    };
  }

  private void recordArrival() {
    lastFrameNanos = service.getNanoTime();
    lastProgressNanos = lastFrameNanos;
  }

  /** The requests at {@code validIndexes} have commands that are known to be valid. */
  private void acceptFrame(ClientFrame frame, BitSet validIndexes) {
    if (worker == null && ClientReleases.isUnsupported(clientHello, frame)) {
      // An answer keeps the client from reporting a request as in doubt.
      for (Request request : frame.getRequestsList()) {
        respond(
            Response.newBuilder().setId(request.getId()).setResult(ClientReleases.REFUSAL).build());
      }
      reject(ClientReleases.REFUSAL);
    } else if (frame.hasWorkerHello() && worker == null) {
      attachWorker(frame.getWorkerHello());
    }
    if (!closed) {
      handleFrame(frame, validIndexes);
    }
  }

  /**
   * On a slow link the client's pings wait behind a large frame, so this answers in their place.
   */
  @Override
  public void onPartialFrame(Connection connection) {
    long nowNanos = service.getNanoTime();
    if (!getPermissions().isEmpty()
        && dialBack == null
        && nowNanos - lastProgressNanos >= PROGRESS_REPORT_NANOS) {
      lastProgressNanos = nowNanos;
      getOutput();
    }
  }

  @Override
  public boolean isFailureFatal() {
    return false;
  }

  /** Returns whether a query or a relayed request with {@code requestId} awaits its answer. */
  boolean isUnanswered(long requestId) {
    return queriesByRequestId.containsKey(requestId)
        || (relay != null && relay.isUnanswered(requestId));
  }

  /** Returns false if {@code request} was not passed on to the leader that it names. */
  boolean relayRequest(Request request) {
    if (relay == null) {
      relay = service.createRelay(this, clientHello);
    }
    return relay != null && relay.relayRequest(request);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as validating.
  public @Nullable CommandResult validateCommand(Command command) {
    CommandResult refusal =
        command == validCommand ? null : CommandHandlers.validateCommand(command);
    return refusal == null ? Confinement.checkCommand(getPrefix(command), command) : refusal;
  }

  /**
   * Returns the prefix of the token, or that of the caller for which a node sends {@code command}.
   */
  String getPrefix(Command command) {
    return grant.prefix().isEmpty() ? command.getCallerPrefix() : grant.prefix();
  }

  private void handleFrame(ClientFrame frame, BitSet validIndexes) {
    lastFrameMillis = service.getExpiryClock().readMillis(service.getNanoTime());
    service.onProbeFields(frame);
    if (diskMarks != null) {
      diskMarks.readFrame(frame);
    }
    if (worker != null && frame.getEarliestMillis() != 0) {
      service.getClock().onWorkerTime(frame.getTimeEpoch() - 1, frame.getEarliestMillis());
    }
    if (worker == null && clientHello.getNodeHello().isEmpty()) {
      service.getReachability().recordFrame(clientHello.getRelayed(), lastFrameNanos);
    }
    if (frame.hasKnownMapVersion()) {
      ClusterMap map = service.getMap();
      if (map != null && map.getVersion() > frame.getKnownMapVersion()) {
        getOutput().header.setClusterMap(SettingsEdits.removeRandomSecret(map));
      }
    }
    if (frame.hasSentNanos()) {
      lastSentNanos = OptionalLong.of(frame.getSentNanos());
      workerClockOffsetNanos = frame.getSentNanos() - lastFrameNanos;
    }
    if (frame.getPing()) {
      getOutput();
    }

    for (int index = 0; index < frame.getRequestsCount(); index++) {
      Request request = frame.getRequests(index);
      validCommand = validIndexes.get(index) ? request.getCommand() : null;
      service.getRequestHandler().handle(this, request);
    }
    validCommand = null;
    for (long requestId : frame.getCancelledRequestIdsList()) {
      QueryExecution query = queriesByRequestId.get(requestId);
      if (query != null) {
        query.cancel();
      } else if (relay != null) {
        relay.cancelRequest(requestId);
      }
    }

    if (worker != null) {
      dispatcher.handleWorkerFrame(worker, frame);
    }
  }

  private void authenticate(ClientHello hello) throws InvalidProtocolBufferException {
    grant = service.getAuthorizer().getGrant(hello.getAccessToken());
    ClusterMap map = service.getMap();
    if (getPermissions().isEmpty()) {
      reject(
          Results.create(
              ResultCode.RESULT_CODE_UNAUTHENTICATED, "The access token is missing or unknown"));
    } else if (map == null) {
      reject(
          Results.create(ResultCode.RESULT_CODE_UNAVAILABLE, "The node has not joined a cluster"));
    } else if (!hello.getClusterId().isEmpty()
        && (!hello.getClusterId().equals(map.getClusterId()) || hasDivergedFrom(map))) {
      getOutput().header.setOtherCluster(true);
      reject(
          Results.create(
              ResultCode.RESULT_CODE_UNAVAILABLE, "The node belongs to another cluster"));
    } else if (!hello.getNodeHello().isEmpty() && !grant.hasPermission(Permission.NODE)) {
      reject(RequestHandler.createDenial(Permission.NODE));
    } else if (!hello.getNodeHello().isEmpty()) {
      dialBack =
          service
              .getForwarderVerifier()
              .verifyNodeHello(hello.getNodeHello(), this::answerNodeHello);
    }
  }

  private void answerNodeHello(@Nullable String refusal) {
    dialBack = null;
    if (refusal == null) {
      getOutput();
    } else {
      reject(
          Results.create(
              ResultCode.RESULT_CODE_UNAVAILABLE, "A peer refused this node: " + refusal));
    }
  }

  private void attachWorker(WorkerHello hello) {
    if (!grant.hasPermission(Permission.WORKER)) {
      reject(RequestHandler.createDenial(Permission.WORKER));
      return;
    }
    for (String workflow : hello.getWorkflowsList()) {
      if (!workflow.startsWith(grant.prefix())) {
        reject(Confinement.createDenial(grant.prefix(), workflow));
        return;
      }
    }
    if (isWithinNameLimit(hello.getWorkerIdBytes())
        && isWithinNameLimit(hello.getBuildIdBytes())
        && hello.getWorkflowsList().asByteStringList().stream()
            .allMatch(ClientSession::isWithinNameLimit)) {
      worker = dispatcher.attach(this, hello);
    }
    if (worker == null) {
      reject(
          Results.create(
              ResultCode.RESULT_CODE_INVALID_ARGUMENT,
              "Names have at most %d bytes, a worker at most %d workflows, and all workers together %d"
                  .formatted(
                      Limits.MAX_NAME_BYTES,
                      Dispatcher.MAX_WORKFLOWS_PER_WORKER,
                      Dispatcher.MAX_WORKFLOWS_PER_NODE)));
    }
  }

  private static boolean isWithinNameLimit(ByteString utf8Name) {
    return utf8Name.size() <= Limits.MAX_NAME_BYTES;
  }

  private void reject(CommandResult cause) {
    getOutput().header.setRejection(cause);
    flush();
    close();
  }

  void close() {
    if (!closed) {
      closed = true;
      endHandshake();
      service.remove(this);
      Objects.requireNonNull(connection).close();
      if (dialBack != null) {
        dialBack.close();
      }
      if (relay != null) {
        relay.close();
      }
      if (worker != null) {
        dispatcher.detach(worker);
      }
      List.copyOf(queriesByRequestId.values()).forEach(QueryExecution::cancel);
      notifyWritableListeners();
    }
  }

  /** Starts {@code query}, which is cancelled if the session closes before {@link #endQuery}. */
  void startQuery(long requestId, QueryExecution query) {
    queriesByRequestId.put(requestId, query);
    query.start();
  }

  void endQuery(long requestId) {
    queriesByRequestId.remove(requestId);
  }

  @Override
  public boolean isWritable() {
    return !closed && Objects.requireNonNull(connection).isWritable();
  }

  @Override
  public void addWritableListener(Runnable listener) {
    if (closed || isWritable()) {
      listener.run();
    } else {
      writableListeners.add(listener);
    }
  }

  @Override
  public void removeWritableListener(Runnable listener) {
    writableListeners.remove(listener);
  }

  private void notifyWritableListeners() {
    List<Runnable> listeners = List.copyOf(writableListeners);
    writableListeners.clear();
    listeners.forEach(Runnable::run);
  }

  void respond(Response response) {
    getOutput().addResponse(response);
    if (diskMarks != null) {
      diskMarks.recordAnswer();
    }
    flushIfFull();
  }

  @Override
  public boolean canSendTask() {
    return isWritable();
  }

  @Override
  public void sendTask(Task task) {
    getOutput().addTask(task.getPermit().hasExpiresAtNanos() ? convertPermitExpiry(task) : task);
    flushIfFull();
  }

  private Task convertPermitExpiry(Task task) {
    long expiryNanos = task.getPermit().getExpiresAtNanos() + workerClockOffsetNanos;
    return task.toBuilder()
        .setPermit(task.getPermit().toBuilder().setExpiresAtNanos(expiryNanos))
        .build();
  }

  @Override
  public void sendTaskNotice(TaskNotice notice) {
    getOutput().addTaskNotice(notice);
    flushIfFull();
  }

  @Override
  public void sendWaitingRunCount(String workflow, int runCount) {
    getOutput().header.putWaitingRunCounts(workflow, runCount);
  }

  @Override
  public void sendQueueProbe(QueueProbe probe) {
    getOutput().header.addQueueProbes(probe);
  }

  @Override
  public void sendAttachAddress(String clientAddress) {
    getOutput().header.addAttachAddresses(clientAddress);
  }

  void sendProbe(NodeProbe probe) {
    if (!getPermissions().isEmpty() && dialBack == null && isWritable()) {
      getOutput().header.addProbes(probe);
    }
  }

  private FrameOutput getOutput() {
    if (output == null) {
      output = new FrameOutput(connection == null || !connection.isSerializedElsewhere());
      service.scheduleFlush(this);
    }
    return output;
  }

  private void flushIfFull() {
    if (getOutput().isFull()) {
      flush();
    }
  }

  void flush() {
    FrameOutput frame = output;
    output = null;
    if (frame != null && !closed && connection != null) {
      if (worker != null) {
        frame.header.setWorkerCount(worker.getSmallestPoolSize()).setReportsWaitingRuns(true);
        lastSentNanos.ifPresent(frame.header::setAcknowledgedNanos);
        ClusterClock.Interval interval = service.getClock().getInterval();
        frame.header.setEarliestMillis(interval == null ? 0 : interval.earliest());
        frame.header.setTimeEpoch(service.getClock().getEpoch() + 1);
      }
      if (diskMarks != null && !frame.header.hasRejection()) {
        diskMarks.writeFrame(frame.header);
      }
      frame.header.setNodeMillis(service.getExpiryClock().readMillis(service.getNanoTime()));
      connection.send(frame.buildFrame());
      if (worker == null && !connection.isWritable()) {
        // A client that does not read its answers cannot make the node buffer more of them. A
        // worker's heartbeats must still arrive, and its tasks and pages wait for writability.
        connection.setReading(false);
      }
    }
  }

  @Override
  public void onWritable(Connection connection) {
    connection.setReading(true);
    notifyWritableListeners();
    service.requestTurn();
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    this.connection = connection;
    if (!closed && worker != null) {
      dispatcher.detachAfterReconnectPeriod(worker);
      worker = null;
    }
    close();
  }
}
