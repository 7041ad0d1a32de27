package dev.mailrun.server.rpc;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.OutboxCommands;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RenewPermits;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.access.Confinement;
import dev.mailrun.server.dispatch.Dispatcher;
import dev.mailrun.server.dispatch.WorkerSession;
import dev.mailrun.server.partition.CommandPacer;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.server.partition.Partition;
import dev.mailrun.server.partition.PartitionContext;
import dev.mailrun.server.partition.Partitions;
import dev.mailrun.server.partition.QueryExecution;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Authorizes, validates and admits each request, and passes it to the leader of its slot. */
public final class RequestHandler {
  private static final CommandResult MALFORMED =
      Results.create(
          ResultCode.RESULT_CODE_INVALID_ARGUMENT,
          "The request is not a command or query that a client can submit");

  /** A client that is still waiting repeats the request at the leader that the response names. */
  private static final CommandResult EXPIRED =
      Results.create(ResultCode.RESULT_CODE_NOT_LEADER, "The request arrived after its timeout");

  private static final CommandResult REPEATED_ID =
      Results.create(
          ResultCode.RESULT_CODE_INVALID_ARGUMENT, "An unanswered request has the same ID");

  /** The longest valid query has a few names. */
  private static final int MAX_QUERY_BYTES = 4 << 10;

  /** Leaves room in a frame for the requests that a relay sends together with this one. */
  private static final int MAX_REQUEST_BYTES = 2 * Limits.MAX_COMMIT_BYTES;

  private final PartitionContext context;
  private final Partitions partitions;
  private final Dispatcher dispatcher;
  private final AdmissionControl admission;
  private final LongSupplier mapVersion;
  private final ClientArrivals clientArrivals;

  public RequestHandler(
      Partitions partitions,
      Dispatcher dispatcher,
      AdmissionControl admission,
      LongSupplier mapVersion) {
    this.context = partitions.getContext();
    this.partitions = partitions;
    this.dispatcher = dispatcher;
    this.admission = admission;
    this.mapVersion = mapVersion;
    this.clientArrivals = new ClientArrivals(context.turns());
  }

  void handle(ClientSession session, Request request) {
    CommandResult refusal = checkRequest(session, request);
    if (refusal == null && !(isRelayable(session, request) && session.relayRequest(request))) {
      refusal = executeRequest(session, request);
    }
    if (refusal != null) {
      new Responder(session, request).accept(refusal);
    }
  }

  private static @Nullable CommandResult checkRequest(ClientSession session, Request request) {
    int maxBytes = request.hasQuery() ? MAX_QUERY_BYTES : MAX_REQUEST_BYTES;
    if (request.getSerializedSize() > maxBytes) {
      return Results.create(
          request.hasQuery()
              ? ResultCode.RESULT_CODE_INVALID_ARGUMENT
              : ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE,
          "The request has %d bytes, and the limit is %d bytes"
              .formatted(request.getSerializedSize(), maxBytes));
    }
    return session.isUnanswered(request.getId()) ? REPEATED_ID : null;
  }

  private @Nullable CommandResult executeRequest(ClientSession session, Request request) {
    Command command = request.getCommand();
    if (command.getKindCase() == Command.KindCase.KIND_NOT_SET) {
      return request.hasQuery() ? handleQuery(session, request) : handleReclaim(session, request);
    }
    CommandHandler handler = CommandHandlers.getHandler(command);
    if (handler.isProposedByLeader()) {
      return MALFORMED;
    }
    return handler.getPermission(command) == Permission.WORKER
        ? handleTaskCommand(session, request)
        : handleCommand(session, request);
  }

  /** Returns whether {@code request} is permitted, and names its leader as unreachable. */
  private boolean isRelayable(ClientSession session, Request request) {
    // A task's commands are valid only on the connection that delivered its token.
    if (request.getUnreachableNodeId() == 0 || request.getCommand().hasCommit()) {
      return false;
    }
    CommandResult refusal =
        request.hasQuery()
            ? checkQuery(session, request.getQuery())
            : checkCommand(session, request.getCommand());
    Partition partition = refusal == null ? partitions.findPartition(computeSlot(request)) : null;
    return partition != null
        && partition.getReplica().getLeaderNodeId() == request.getUnreachableNodeId();
  }

  public ClientArrivals getClientArrivals() {
    return clientArrivals;
  }

  /** This and the other handlers return a refusal, or null if they will answer later. */
  private @Nullable CommandResult handleCommand(ClientSession session, Request request) {
    if (session.isExpired(request)) {
      return EXPIRED;
    }
    ProposalWindow.CommandGroup group =
        admission.createCommandGroup(() -> session.getExpiryNanos(request));
    if (request.getFollowingSendsCount() == 0) {
      return submitCommand(
          session, request.getCommand(), request, group, new Responder(session, request));
    }
    if (SendGroup.isFullBatch(request)) {
      context.turns().recordAwaitedTurn();
      context.turns().expediteTurn();
    }
    var responder = new Responder(session, request);
    SendGroup.submitSends(
        request,
        (command, callback) -> {
          CommandResult refusal = submitCommand(session, command, request, group, callback);
          if (refusal != null) {
            callback.accept(refusal);
          }
        },
        results ->
            session.respond(
                responder
                    .createResponse(results.getFirst())
                    .addAllFollowingResults(results.subList(1, results.size()))
                    .build()));
    return null;
  }

  private @Nullable CommandResult submitCommand(
      ClientSession session,
      Command command,
      Request request,
      ProposalWindow.CommandGroup group,
      Consumer<CommandResult> callback) {
    CommandResult refusal = checkCommand(session, command);
    if (refusal != null) {
      return refusal;
    }
    Partition partition = partitions.findPartition(Slots.computeSlot(command.getRunId()));
    Leadership leadership = partition == null ? null : partition.getLeadership();
    if (leadership == null) {
      return partition == null ? NodeResults.SLOT_MOVED : NodeResults.NOT_LEADER;
    }

    Command marked = setDoubt(setTokenName(session, command), request.getDoubtMs());
    marked = Confinement.restrictCommand(session.getPrefix(command), marked);
    return submitToLeader(session, leadership, marked, request, group, callback);
  }

  private static Command setDoubt(Command command, long doubtMillis) {
    if (doubtMillis == 0 || !command.hasSend()) {
      return command;
    }
    return command.toBuilder()
        .setSend(command.getSend().toBuilder().setDoubtMs(doubtMillis))
        .build();
  }

  /** Only a node may name another token than its own, which is that of its HTTP client. */
  private static Command setTokenName(ClientSession session, Command command) {
    String name = "";
    if (CommandHandlers.getHandler(command).findOperatorAction(command) != null) {
      name =
          session.getPermissions().contains(Permission.NODE)
              ? command.getTokenName()
              : session.getGrant().name();
    }
    return name.equals(command.getTokenName())
        ? command
        : command.toBuilder().setTokenName(name).build();
  }

  private @Nullable CommandResult submitToLeader(
      ClientSession session,
      Leadership leadership,
      Command command,
      Request request,
      ProposalWindow.CommandGroup group,
      Consumer<CommandResult> callback) {
    Command.KindCase kind = command.getKindCase();
    int sizeBytes = command.getSerializedSize();
    AdmissionAccount account = session.getAdmissionAccount();
    long arrivalNanos = session.getLastFrameNanos();
    boolean isDelivery = OutboxCommands.isOutboxCommand(command);
    CommandHandler handler = CommandHandlers.getHandler(kind);
    CommandResult refusal =
        handler.addsData(command) && !leadership.getReplica().hasDiskSpace()
            ? NodeResults.DISK_FULL
            : admission.admitCommand(account, command, request.hasDoubtMs());
    if (refusal != null) {
      if (refusal.getCode() == ResultCode.RESULT_CODE_OVERLOADED) {
        partitions.recordOverload();
      }
      recordSend(kind, refusal, 0);
      return refusal;
    }
    if (isDelivery
        ? !partitions.getDeliveryGate().admitDelivery()
        : partitions.getDeliveryGate().isBlocked() && KeyRouting.followsRefusalOfRun(command)) {
      admission.releaseCommand(account, sizeBytes);
      return NodeResults.DELIVERIES_BLOCKED;
    }
    if (!isDelivery) {
      clientArrivals.recordCommand(arrivalNanos);
    }
    String stoppedRunId = handler.stopsTask() ? command.getRunId() : null;
    boolean isPaced = CommandPacer.isPaced(command);
    Consumer<CommandResult> onResult =
        result -> {
          long latencyNanos = context.loop().getNanoTime() - arrivalNanos;
          if (!isPaced) {
            admission.releaseCommand(account, sizeBytes);
          }
          if (isDelivery) {
            partitions.getDeliveryGate().releaseDelivery();
          } else {
            clientArrivals.recordAnswer();
          }
          if (stoppedRunId != null && result.getCode() == ResultCode.RESULT_CODE_OK) {
            dispatcher.onStopRequested(leadership, stoppedRunId);
          }
          recordSend(kind, result, latencyNanos);
          callback.accept(result);
        };
    if (isPaced) {
      leadership
          .getPacer()
          .submitCommand(
              command,
              session.getExpiryNanos(request),
              () -> admission.releaseCommand(account, sizeBytes),
              onResult);
    } else {
      group.submitCommand(command, leadership::submit, onResult);
    }
    return null;
  }

  private void recordSend(Command.KindCase kind, CommandResult result, long latencyNanos) {
    if (kind == Command.KindCase.SEND) {
      context.metrics().recordSend(result.getCode(), latencyNanos);
    }
  }

  private @Nullable CommandResult handleTaskCommand(ClientSession session, Request request) {
    WorkerSession worker = session.getWorker();
    if (worker == null) {
      return NodeResults.TASK_LOST;
    }

    var responder = new Responder(session, request);
    Request restricted =
        session.getPrefix().isEmpty()
            ? request
            : request.toBuilder()
                .setCommand(Confinement.restrictCommand(session.getPrefix(), request.getCommand()))
                .build();
    dispatcher.submit(worker, restricted, responder);
    return null;
  }

  private @Nullable CommandResult handleReclaim(ClientSession session, Request request) {
    WorkerSession worker = session.getWorker();
    if (worker == null || !request.hasReclaimTask()) {
      return MALFORMED;
    }
    if (request.getReclaimTask().getRunIdBytes().size() > Limits.MAX_NAME_BYTES
        || !request.getReclaimTask().getRunId().startsWith(session.getPrefix())) {
      return NodeResults.TASK_LOST;
    }
    dispatcher.reclaim(
        worker, request, response -> session.respond(response.setId(request.getId()).build()));
    return null;
  }

  private static @Nullable CommandResult checkCommand(ClientSession session, Command command) {
    Permission permission = CommandHandlers.getHandler(command).getPermission(command);
    if (!session.getPermissions().contains(permission)) {
      return createDenial(permission);
    }
    return session.validateCommand(command);
  }

  private static @Nullable CommandResult checkQuery(ClientSession session, Query query) {
    Permission missing = QueryHandlers.findMissingPermission(query, session.getPermissions());
    CommandResult refusal =
        missing == null ? QueryHandlers.validateQuery(query) : createDenial(missing);
    return refusal == null ? Confinement.checkQuery(session.getPrefix(), query) : refusal;
  }

  private @Nullable CommandResult handleQuery(ClientSession session, Request request) {
    Query query = request.getQuery();
    CommandResult refusal = checkQuery(session, query);
    if (refusal != null) {
      return refusal;
    }
    Partition partition = partitions.findPartition(computeSlot(request));
    Leadership leadership = partition == null ? null : partition.getLeadership();
    if (leadership == null) {
      return partition == null ? NodeResults.SLOT_MOVED : NodeResults.NOT_LEADER;
    }
    if (query.hasAcquirePermits()) {
      acquirePermits(session, request, query.getAcquirePermits(), leadership);
      return null;
    }
    if (query.hasRenewPermits()) {
      return renewPermits(session, request, leadership);
    }
    boolean hasWait = Queries.getWaitMillis(query) > 0;
    boolean isLongPoll = hasWait && admission.admitRead(true);
    // Requests that no handler answers can fill the limit of long polls. A reply that exists needs
    // no wait, so it is still read.
    boolean isWaitRefused = hasWait && !isLongPoll;
    if (!isLongPoll && ((isWaitRefused && !query.hasGetReply()) || !admission.admitRead(false))) {
      return NodeResults.OVERLOADED;
    }
    // The callback must not keep the request, of which only the query is needed.
    long requestId = request.getId();
    var responder = new Responder(session, request);
    Consumer<QueryResult> onResult =
        result -> {
          session.endQuery(requestId);
          admission.releaseRead(isLongPoll);
          if (isLongPoll) {
            // It resumes after the turn that has applied the change, which has lingered already.
            context.turns().requestPartialTurn();
          }
          if (result.getCode() == ResultCode.RESULT_CODE_NOT_LEADER) {
            responder.accept(NodeResults.NOT_LEADER);
          } else if (result.getCode() == ResultCode.RESULT_CODE_OVERLOADED
              || (isWaitRefused && Queries.isPending(result))) {
            responder.accept(NodeResults.OVERLOADED);
          } else if (result.hasReceiver() && partitions.getDeliveryGate().isBlocked()) {
            responder.accept(NodeResults.DELIVERIES_BLOCKED);
          } else {
            QueryResult visible = Confinement.restrictResult(session.getPrefix(), result);
            QueryResult answer =
                UnhostedWorkflows.markResult(
                    dispatcher.addLimitStatuses(leadership, visible), dispatcher::hasNoWorker);
            session.respond(Response.newBuilder().setId(requestId).setQueryResult(answer).build());
          }
        };
    Query admitted =
        Confinement.restrictQuery(
            session.getPrefix(), isWaitRefused ? Queries.withWaitMillis(query, 0) : query);
    session.startQuery(requestId, new QueryExecution(leadership, admitted, session, onResult));
    return null;
  }

  /** A worker is one requester of the limit, which only holds permits. */
  private @Nullable CommandResult renewPermits(
      ClientSession session, Request request, Leadership leadership) {
    WorkerSession worker = session.getWorker();
    if (worker == null) {
      return createDenial(Permission.WORKER);
    }
    RenewPermits renewal = request.getQuery().getRenewPermits();
    AcquirePermits permits =
        AcquirePermits.newBuilder()
            .setLimit(renewal.getLimit())
            .setRequesterId("worker/" + worker.getInstanceId())
            .setSequence(renewal.getSequence())
            .setHeldCount(renewal.getHeldCount())
            .build();
    acquirePermits(session, request, permits, leadership);
    return null;
  }

  /** It needs no admission: each requester of a limit has at most two open. */
  private void acquirePermits(
      ClientSession session, Request request, AcquirePermits permits, Leadership leadership) {
    long requestId = request.getId();
    var responder = new Responder(session, request);
    dispatcher.acquirePermits(
        leadership,
        permits,
        result -> {
          if (result.hasPermitGrant()) {
            session.respond(Response.newBuilder().setId(requestId).setQueryResult(result).build());
          } else {
            responder.accept(Results.create(result.getCode(), result.getMessage()));
          }
        });
  }

  static CommandResult createDenial(Permission permission) {
    return Results.create(
        ResultCode.RESULT_CODE_PERMISSION_DENIED,
        "The access token lacks the " + permission.name().toLowerCase(Locale.ROOT) + " right");
  }

  private static int computeSlot(Request request) {
    Query query = request.getQuery();
    return query.getKindCase() == Query.KindCase.KIND_NOT_SET
        ? Slots.computeSlot(request.getCommand().getRunId())
        : Queries.computeSlot(query);
  }

  /** Answers one request. It keeps no part of the request, which is garbage once it is encoded. */
  private final class Responder implements Consumer<CommandResult> {
    private final ClientSession session;
    private final long requestId;
    private final int slot;

    Responder(ClientSession session, Request request) {
      this.session = session;
      this.requestId = request.getId();
      this.slot = computeSlot(request);
    }

    @Override
    public void accept(CommandResult result) {
      session.respond(createResponse(result).build());
    }

    Response.Builder createResponse(CommandResult result) {
      Response.Builder response = Response.newBuilder().setId(requestId).setResult(result);
      if (result.getCode() == ResultCode.RESULT_CODE_NOT_LEADER
          || result.getCode() == ResultCode.RESULT_CODE_SLOT_MOVED) {
        Partition partition = partitions.findPartition(slot);
        response
            .setLeaderNodeId(partition == null ? 0 : partition.getReplica().getLeaderNodeId())
            .setMapVersion(mapVersion.getAsLong());
      }
      return response;
    }
  }
}
