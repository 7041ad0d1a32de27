package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.peer.ForwarderVerifier;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Limits;
import dev.mailrun.server.dispatch.Dispatcher;
import dev.mailrun.server.environment.Authorizer;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.server.partition.PartitionContext;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client port: it owns the sessions of clients and workers, and closes the silent ones. */
public final class ClientService {
  private static final int MAX_SESSIONS = 16_384;
  private static final long SWEEP_PERIOD_NANOS = MILLISECONDS.toNanos(250);
  private static final long WORKER_TIMEOUT_NANOS =
      MILLISECONDS.toNanos(Limits.WORKER_TIMEOUT_MILLIS);
  private static final long HELLO_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(600);

  private final PartitionContext context;
  private final RequestHandler requestHandler;
  private final Dispatcher dispatcher;
  private final Authorizer authorizer;
  private final Supplier<@Nullable ClusterMap> map;
  private final Supplier<ForwarderVerifier> forwarderVerifier;
  private final ClientReachability reachability = new ClientReachability();
  private final RequestRelay.Budget relayBudget = new RequestRelay.Budget();
  private NodeConnection.@Nullable Context relayContext;
  private @Nullable NodeProbes probes;
  private @Nullable DiskMarkExchange diskMarks;
  private @Nullable ClusterClock clock;
  private ExpiryClock expiryClock = new ExpiryClock(() -> 0, 0);
  private final Set<ClientSession> sessions = new LinkedHashSet<>();
  private long checkedMapVersion;
  private long checkedGrantVersion;
  private final ArrayDeque<ClientSession> sessionsWithOutput = new ArrayDeque<>();

  public ClientService(
      PartitionContext context,
      RequestHandler requestHandler,
      Dispatcher dispatcher,
      Authorizer authorizer,
      Supplier<@Nullable ClusterMap> map,
      Supplier<ForwarderVerifier> forwarderVerifier) {
    this.context = context;
    this.requestHandler = requestHandler;
    this.dispatcher = dispatcher;
    this.authorizer = authorizer;
    this.map = map;
    this.forwarderVerifier = forwarderVerifier;
    context.turns().addStage(TurnScheduler.Phase.SEND, this::flushSessions);
    context.metrics().addGauge("mailrun.client.connections", "Client sessions", sessions::size);
    scheduleSweep();
  }

  public ConnectionHandler createSession() {
    return new ClientSession(this, dispatcher);
  }

  /** Lets sessions relay requests through {@code network}, which must reach other nodes. */
  public void enableRelaying(Network network) {
    relayContext =
        new NodeConnection.Context(context.loop(), network, FrameBatcher.attachTo(context.turns()));
  }

  /** Lets {@code member} reach lost and banned nodes through the clients. */
  public void enableProbes(ClusterMember member, NodeEnvironment environment) {
    probes =
        new NodeProbes(
            member, environment, probe -> sessions.forEach(session -> session.sendProbe(probe)));
    member.setClientProber(probes);
    probes.broadcastBans();
  }

  /** Makes clients and workers the witnesses of a restored disk. */
  public void enableDiskMarks(DiskMarkExchange exchange) {
    diskMarks = exchange;
    exchange.publishMarks();
  }

  DiskMarkExchange.@Nullable Subscriber createMarkSubscriber(Runnable requestFrame) {
    return diskMarks == null ? null : diskMarks.createSubscriber(requestFrame);
  }

  /** Makes workers the witnesses of a suspension of this node, and lets requests expire in it. */
  public void setClocks(ClusterClock clusterClock, LongSupplier wallMillis) {
    clock = clusterClock;
    expiryClock = new ExpiryClock(wallMillis, getNanoTime());
  }

  ExpiryClock getExpiryClock() {
    return expiryClock;
  }

  ClusterClock getClock() {
    return Objects.requireNonNull(clock);
  }

  void onProbeFields(ClientFrame frame) {
    if (probes != null) {
      frame.getReachedAddressesList().forEach(probes::onAddressReached);
      if (!frame.getHello().getBanProof().isEmpty()) {
        probes.checkBanProof(frame.getHello().getBanProof());
      }
    }
  }

  public ClientReachability getReachability() {
    return reachability;
  }

  @Nullable RequestRelay createRelay(ClientSession session, ClientHello hello) {
    return relayContext == null
        ? null
        : new RequestRelay(relayContext, relayBudget, map, session, hello);
  }

  private void flushSessions() {
    while (!sessionsWithOutput.isEmpty()) {
      sessionsWithOutput.removeFirst().flush();
    }
  }

  private void scheduleSweep() {
    long scheduledNanos = getNanoTime();
    context
        .loop()
        .schedule(
            SWEEP_PERIOD_NANOS,
            () -> {
              // After a pause of this node, the pings of live workers are still unread.
              if (getNanoTime() - scheduledNanos < 4 * SWEEP_PERIOD_NANOS) {
                closeSilentSessions();
              }
              closeDivergedSessions();
              closeRevokedSessions();
              scheduleSweep();
            });
  }

  private void closeSilentSessions() {
    long nowNanos = getNanoTime();
    List<ClientSession> silent =
        sessions.stream()
            .filter(session -> nowNanos - session.getLastProgressNanos() > getTimeoutNanos(session))
            .toList();
    silent.forEach(ClientSession::close);
  }

  /** Such a client may know a higher map version, so only its next hello reveals the divergence. */
  private void closeDivergedSessions() {
    ClusterMap map = getMap();
    if (map != null && map.getVersion() != checkedMapVersion) {
      checkedMapVersion = map.getVersion();
      sessions.stream()
          .filter(session -> session.hasDivergedFrom(map))
          .toList()
          .forEach(ClientSession::close);
    }
  }

  private void closeRevokedSessions() {
    long version = authorizer.getVersion();
    if (version != checkedGrantVersion) {
      checkedGrantVersion = version;
      List.copyOf(sessions).forEach(ClientSession::closeIfGrantChanged);
    }
  }

  private static long getTimeoutNanos(ClientSession session) {
    if (session.getWorker() != null) {
      return WORKER_TIMEOUT_NANOS;
    }
    return session.getPermissions().isEmpty() ? HELLO_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
  }

  boolean add(ClientSession session) {
    return sessions.size() < MAX_SESSIONS && sessions.add(session);
  }

  void remove(ClientSession session) {
    sessions.remove(session);
  }

  void scheduleFlush(ClientSession session) {
    sessionsWithOutput.add(session);
    requestTurn();
  }

  void requestTurn() {
    context.turns().requestTurn();
  }

  long getNanoTime() {
    return context.loop().getNanoTime();
  }

  RequestHandler getRequestHandler() {
    return requestHandler;
  }

  ForwarderVerifier getForwarderVerifier() {
    return forwarderVerifier.get();
  }

  Authorizer getAuthorizer() {
    return authorizer;
  }

  @Nullable ClusterMap getMap() {
    return map.get();
  }
}
