package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ChildOutcome;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitResolution;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.migration.CodecRecords;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** A value replays as the worker that first decoded it got it, under every release. */
final class CodecVersionTest implements TaskOwner {
  private static final long COMMIT_TIME = 1000;
  private static final List<String> PORTS = List.of("Shanghai", "Singapore", "Rotterdam", "Berlin");
  private static final String ROUTE_JSON =
      "{\"ports\":[\"Shanghai\",\"Singapore\",\"Rotterdam\",\"Berlin\"]}";
  private static final String MANIFEST_JSON = "{\"id\":\"m\",\"parcels\":[\"p-1\",\"p-2\"]}";

  record Route(Set<String> ports) {}

  record Item(String sku, Map<String, Object> attributes) {}

  record Order(Set<Item> items) {}

  record Payment(long cents, Optional<String> note) {}

  record Invoice(String id) {}

  static final class Manifest {
    private String mId;
    private final List<String> mParcels = new ArrayList<>();

    public String getId() {
      return mId;
    }

    public void setId(String id) {
      mId = id;
    }

    public List<String> getParcels() {
      return mParcels;
    }
  }

  private final Task.Builder task =
      Task.newBuilder().setRunId("run").setInstanceId(7).setStateMachineVersion(4);
  private final List<HistoryEntry> history = new ArrayList<>();

  /** What the task has committed before the execution starts. */
  private final List<HistoryEntry> ownEntries = new ArrayList<>();

  private PayloadCodec codec = JacksonCodec.DEFAULT;
  private Decision decision;

  /** Some tests decode their expected sets outside of handlers. */
  private final Set<ReplayAssumption> assumptions =
      new HashSet<>(Set.of(ReplayAssumption.NO_SHARED_VALUES));

  @Test
  void setKeepsTheHashOrderOfTheFirstRelease() {
    List<Item> items = PORTS.stream().map(sku -> new Item(sku, Map.of("kg", 2))).toList();
    task.setInput(Payloads.encode(Map.of("items", items)));
    addStep();
    Set<Item> expected = new HashSet<>();
    expected.addAll(items);
    assertThat(expected).doesNotContainSequence(items);

    assertThat(getResult(Order.class, (context, input) -> runStep(context, input.items())))
        .isEqualTo(expected.toString());
  }

  @Test
  void onlyEntriesOfEarlierWorkersKeepTheirRules() {
    verifyRulesOfEachEntry();
  }

  @Test
  void encodedValueKeepsTheRulesOfItsGeneration() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addEvent(ROUTE_JSON);
    addStep();
    addEvent(ROUTE_JSON);
    Workflow<Void, String> handler =
        (context, input) -> runStep(context, decodeRawRoute(context)) + decodeRawRoute(context);

    assertThat(getResult(Void.class, handler))
        .isEqualTo(new Route(new HashSet<>(PORTS)).toString().repeat(2));
  }

  @Test
  void bytesThatAHandlerDecodesKeepTheRulesOfTheirEntry() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addEvent(ROUTE_JSON);
    addStep();
    Workflow<Void, String> handler =
        (context, input) -> {
          byte[] bytes = context.waitFor(EventKey.of("value", byte[].class)).payload();
          return runStep(
              context, String.valueOf(EncodedValue.ofBytes(bytes, "").decode(Route.class)));
        };

    assertThat(getResult(Void.class, handler))
        .isEqualTo(new Route(new HashSet<>(PORTS)).toString());
  }

  @Test
  void mapperThatAHandlerCallsHasTheRulesOfItsGeneration() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addStep();
    var mapper = JacksonCodec.createMapperBuilder().build();
    Workflow<Void, String> handler =
        (context, input) ->
            runStep(context, mapper.readValue(ROUTE_JSON, Route.class))
                + mapper.readValue(ROUTE_JSON, Route.class);

    assertThat(getResult(Void.class, handler))
        .isEqualTo(new Route(new HashSet<>(PORTS)).toString().repeat(2));
    assertThat(decodeRouteBytes().ports()).containsExactlyElementsOf(PORTS);
  }

  @Test
  void stepAndScopeResultHaveTheCurrentRulesAtAnEarlierPosition() {
    task.getEarlierBuildsBuilder().setMinProtocolVersion(2);
    var route = new Route(new LinkedHashSet<>(PORTS));

    assertThat(
            getResult(
                Void.class,
                (context, input) ->
                    context.step("act", String.class, step -> decodeRouteBytes().toString())))
        .isEqualTo(route.toString());
    assertThat(
            getResult(
                Void.class,
                (context, input) -> context.scope("plan", Route.class, () -> route).toString()))
        .isEqualTo(route.toString());
  }

  @Test
  void rulesAreCommittedBeforeAStepThatFollowsADecodingByTheHandler() {
    assertRulesAreCommittedFirst(
        Void.class, (context, input) -> failInStep(context, decodeRouteBytes()));
  }

  private static final class SharedRoute {
    static final Route VALUE = decodeRouteBytes();
  }

  @Test
  void staticValueIgnoresTheRulesOfTheRunThatInitializesItsClass() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addStep();

    assertThat(getResult(Void.class, (context, input) -> runStep(context, SharedRoute.VALUE)))
        .isEqualTo(decodeRouteBytes().toString());
  }

  @Test
  void setThatIsDecodedOutsideAHandlerParksARunOfAnEarlierSdk() {
    assumptions.clear();
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addStep();
    Route route = decodeRouteBytes();
    Workflow<Void, String> handler =
        (context, input) -> runStep(context, route) + failInStep(context, route);

    assertParksFor(ReplayAssumption.NO_SHARED_VALUES, Void.class, handler);

    task.getCodecBuilder().setVersion(CodecVersion.SECOND_STRICT);
    assertThat(getResult(Void.class, (context, input) -> runStep(context, route)))
        .isEqualTo(route.toString());
  }

  @Test
  void setOrderThatDependsOnAnUnknownWorkerParksTheRun() {
    List<Item> items = PORTS.stream().map(sku -> new Item(sku, Map.of("kg", 2))).toList();
    task.setInput(Payloads.encode(Map.of("items", items))).setHasProtocol2Commit(true);
    addStep();
    Workflow<Order, String> handler = (context, input) -> runStep(context, input.items());
    Set<Item> hashed = new HashSet<>();
    hashed.addAll(items);

    assertParksFor(ReplayAssumption.LAST_WORKER_WAS_0_1_0, Order.class, handler);

    assumptions.add(ReplayAssumption.LAST_WORKER_WAS_0_2_0);
    assertThat(getResult(Order.class, handler)).isEqualTo(items.toString());
    assumptions.remove(ReplayAssumption.LAST_WORKER_WAS_0_2_0);
    assumptions.add(ReplayAssumption.LAST_WORKER_WAS_0_1_0);
    assertThat(getResult(Order.class, handler)).isEqualTo(hashed.toString());
  }

  @Test
  void generationWithAnUnknownFirstWorkerParksUntilItsKeySchemeIsChosen() {
    task.setFirstWorkerUnknown(true).clearKeyScheme().clearEarlierBuilds();
    Workflow<Void, String> handler = (context, input) -> "v" + context.getVersion("change", 1);

    assertParksFor(ReplayAssumption.LAST_WORKER_WAS_0_1_0, Void.class, handler);

    assumptions.add(ReplayAssumption.LAST_WORKER_WAS_0_2_0);
    assertThat(runUntilDecision(Void.class, handler, false).getCommit().getKeyScheme())
        .isEqualTo(KEY_SCHEME_OCCURRENCE);
    assertThat(getResult(Void.class, handler)).isEqualTo("v1");
    assumptions.clear();
    assumptions.add(ReplayAssumption.LAST_WORKER_WAS_0_1_0);
    assertThat(runUntilDecision(Void.class, handler, false).getCommit().getKeyScheme())
        .isEqualTo(KeyScheme.KEY_SCHEME_POSITION);
    assertThat(getResult(Void.class, handler)).isEqualTo("v0");
  }

  @Test
  void valueThatBothEarlierReleasesDecodeAlikeNeedsNoAssumption() {
    task.setInput(createPayload(ROUTE_JSON)).setHasProtocol2Commit(true);
    addStep();

    assertThat(getResult(Route.class, CodecVersionTest::runStep))
        .isEqualTo(new Route(new HashSet<>(PORTS)).toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void childResultInALoopRecordKeepsTheRulesOfItsWait(boolean isEarlierRecord) {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    var start = HistoryEntry.newBuilder().setRecordedAt(COMMIT_TIME);
    start
        .getStartChildBuilder()
        .setRunId("child")
        .setWorkflow("plan")
        .setResult(ResultCode.RESULT_CODE_STARTED);
    history.add(start.build());
    if (!isEarlierRecord) {
      task.setCodec(CodecRecords.selectRecord(task.setHistoryLength(1).build(), false, Set.of()));
    }
    var outcome =
        ChildOutcome.newBuilder()
            .setStatus(RunStatus.RUN_STATUS_COMPLETED)
            .setResult(createPayload(ROUTE_JSON));
    var record = HistoryEntry.newBuilder().setRecordedAt(COMMIT_TIME);
    record
        .getMarkerBuilder()
        .setKind(MarkerKind.MARKER_KIND_LOOP)
        .setName("ports")
        .getScopeBuilder()
        .setStartPosition(1)
        .setSkipFrom(1)
        .setValue(createPayload("1"))
        .addClaimedOutcomesBuilder()
        .getEventBuilder()
        .getPayloadBuilder()
        .setData(outcome.build().toByteString());
    history.add(record.build());
    addStep();
    Workflow<Void, String> handler =
        (context, input) -> {
          var child = context.startChild("child", "plan", null, Route.class);
          var unused =
              context.loop(
                  "ports",
                  Integer.class,
                  0,
                  index -> {
                    context.step("act", step -> {});
                    return Loop.exit(index);
                  });
          return child.awaitResult().toString();
        };
    String expected =
        new Route(isEarlierRecord ? new HashSet<>(PORTS) : new LinkedHashSet<>(PORTS)).toString();

    assertThat(getResult(Void.class, handler)).isEqualTo(expected);

    CommitTask commit = decision.commands().getLast().getCommit();
    if (isEarlierRecord) {
      task.setCodec(commit.getCodec());
    }
    history.addAll(commit.getEntriesList());
    assertThat(history.getLast().getMarker().getScope().getClaimedOutcomesList()).hasSize(1);
    assertThat(getResult(Void.class, handler)).isEqualTo(expected);
  }

  private static Route decodeRouteBytes() {
    return Objects.requireNonNull(
        EncodedValue.ofBytes(ROUTE_JSON.getBytes(UTF_8), "").decode(Route.class));
  }

  private static String decodeRawRoute(WorkflowContext context) {
    return String.valueOf(
        context.waitFor(EventKey.of("value", EncodedValue.class)).payload().decode(Route.class));
  }

  private void verifyRulesOfEachEntry() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addEvent(ROUTE_JSON);
    addStep();
    addEvent(ROUTE_JSON);
    Workflow<Void, String> handler =
        (context, input) ->
            runStep(context, readEvent(context, Route.class)) + readEvent(context, Route.class);
    String expected = new Route(new HashSet<>(PORTS)) + "Route[ports=" + PORTS + "]";

    assertThat(getResult(Void.class, handler)).isEqualTo(expected);

    task.setCodec(decision.commands().getLast().getCommit().getCodec());
    addStep();
    assertThat(
            getResult(Void.class, (context, input) -> runStep(context, handler.run(context, null))))
        .isEqualTo(expected);
  }

  @Test
  void lastEntryKeepsItsRulesIfALostTaskMayHaveActedOnIt() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE).setEarlierBuilds(EarlierBuilds.getDefaultInstance());
    addEvent(ROUTE_JSON);

    assertThat(getResult(Void.class, (context, input) -> readEvent(context, Route.class)))
        .isEqualTo(new Route(new HashSet<>(PORTS)).toString());
  }

  @Test
  void codecThatDelegatesToJacksonKeepsTheRulesOfEarlierWorkers() {
    codec =
        new PayloadCodec() {
          @Override
          public EncodedValue encode(Object value, Type type) throws IOException {
            return JacksonCodec.DEFAULT.encode(value, type);
          }

          @Override
          public Object decode(EncodedValue value, Type type) throws IOException {
            return JacksonCodec.DEFAULT.decode(value, type);
          }
        };

    verifyRulesOfEachEntry();
  }

  @Test
  void uncommittedValueKeepsTheRulesOfTheLostTask() {
    String hashOrder = new Route(new HashSet<>(PORTS)).toString();
    String storedOrder = "Route[ports=" + PORTS + "]";
    task.setInput(createPayload(ROUTE_JSON));
    task.getEarlierBuildsBuilder().setMinProtocolVersion(2);
    assertThat(getResult(Route.class, CodecVersionTest::runStep)).isEqualTo(hashOrder);

    task.getEarlierBuildsBuilder().setMinProtocolVersion(3);
    assertThat(getResult(Route.class, CodecVersionTest::runStep)).isEqualTo(storedOrder);

    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addEvent(ROUTE_JSON);
    assertThat(getResult(Void.class, (context, input) -> readEvent(context, Route.class)))
        .isEqualTo(storedOrder);
  }

  @JsonNaming(tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Charge(@Nullable String failureCode) {}

  private static final String CHARGE_JSON = "{\"failure_code\":\"declined\"}";

  @Test
  void rulesAreCommittedBeforeAStepIfRelease3DecodesTheInputDifferently() {
    task.setInput(createPayload(CHARGE_JSON));
    assertRulesAreCommittedFirst(Charge.class, CodecVersionTest::failInStep);
  }

  @Test
  void onlyNewEventsOfARunOfRelease3HaveTheCurrentRules() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .getCodecBuilder()
        .setVersion(CodecVersion.SECOND_STRICT);
    addEvent(CHARGE_JSON);
    addStep();
    addEvent(CHARGE_JSON);
    Workflow<Void, String> handler =
        (context, input) ->
            runStep(context, readEvent(context, Charge.class)) + readEvent(context, Charge.class);
    String expected = new Charge(null).toString() + new Charge("declined");

    assertThat(getResult(Void.class, handler)).isEqualTo(expected);

    task.setCodec(decision.commands().getLast().getCommit().getCodec());
    addStep();
    assertThat(
            getResult(Void.class, (context, input) -> runStep(context, handler.run(context, null))))
        .isEqualTo(expected);
  }

  @Test
  void runOfThreeReleasesKeepsTheRulesOfEachEntry() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .getCodecBuilder()
        .setVersion(3)
        .setEarlierVersion(2)
        .setFirstPosition(1)
        .setEarlierLength(2);
    addEvent(ROUTE_JSON);
    addStep();
    addEvent(ROUTE_JSON);
    addEvent(CHARGE_JSON);
    addEvent(CHARGE_JSON);
    Workflow<Void, String> handler =
        (context, input) ->
            runStep(context, readEvent(context, Route.class))
                + readEvent(context, Route.class)
                + readEvent(context, Charge.class)
                + readEvent(context, Charge.class);

    assertThat(getResult(Void.class, handler))
        .isEqualTo(
            ""
                + new Route(new HashSet<>(PORTS))
                + new Route(new LinkedHashSet<>(PORTS))
                + new Charge(null)
                + new Charge("declined"));
  }

  @Test
  void eventKeepsTheRulesOfALostTaskOfRelease3() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .getCodecBuilder()
        .setVersion(CodecVersion.SECOND_STRICT);
    task.getEarlierBuildsBuilder().setMinProtocolVersion(3);
    addEvent(CHARGE_JSON);

    assertThat(getResult(Void.class, (context, input) -> readEvent(context, Charge.class)))
        .isEqualTo(new Charge(null).toString());
  }

  @Test
  void inputAndEventKeepTheRulesOfALostTaskOfVersion3() {
    task.setMayFollowVersion3Task(true).setInput(createPayload("{\"euros\":500}"));
    assertThat(getResult(Price.class, CodecVersionTest::runStep))
        .isEqualTo(new Price(500).toString());

    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .getCodecBuilder()
        .setVersion(CodecVersion.SECOND_STRICT);
    addEvent(CHARGE_JSON);
    assertThat(getResult(Void.class, (context, input) -> readEvent(context, Charge.class)))
        .isEqualTo(new Charge(null).toString());
  }

  private static Price decodePrice() {
    return Objects.requireNonNull(
        EncodedValue.ofBytes("{\"euros\":500}".getBytes(UTF_8), "").decode(Price.class));
  }

  private static final class SharedPrice {
    static final Price VALUE = decodePrice();
  }

  private void addStepOfRelease3() {
    assumptions.clear();
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .getCodecBuilder()
        .setVersion(CodecVersion.SECOND_STRICT);
    addStep();
  }

  @Test
  void changedValueOfAClassInitializerParksARunOfRelease3() {
    addStepOfRelease3();
    Workflow<Void, String> handler = (context, input) -> runStep(context, SharedPrice.VALUE);

    assertParksFor(ReplayAssumption.NO_SHARED_VALUES, Void.class, handler);

    assumptions.add(ReplayAssumption.NO_SHARED_VALUES);
    assertThat(getResult(Void.class, handler)).isEqualTo(new Price(5).toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void changedValueFromOutsideAHandlerParksARunOfRelease3BeforeItsNextStep(
      int stateMachineVersion) {
    addStepOfRelease3();
    task.setStateMachineVersion(stateMachineVersion);
    Price price =
        JacksonCodec.createMapperBuilder().build().convertValue(Map.of("euros", 500), Price.class);
    var callCount = new AtomicInteger();

    assertParksFor(
        ReplayAssumption.NO_SHARED_VALUES,
        Void.class,
        (context, input) ->
            runStep(context, price)
                + context.step("pay", Integer.class, step -> callCount.incrementAndGet()));

    assertThat(callCount).hasValue(0);
  }

  @Test
  void changedValueParksNoRunThatHasTheCurrentRules() {
    assumptions.clear();
    Price price = decodePrice();
    Workflow<Void, String> handler = (context, input) -> runStep(context, price);
    assertThat(getResult(Void.class, handler)).isEqualTo(price.toString());

    addStepOfRelease3();
    task.getCodecBuilder().setVersion(4).setEarlierVersion(3).setEarlierLength(1);
    assertThat(getResult(Void.class, handler)).isEqualTo(price.toString());
  }

  @Test
  void unchangedValueParksNoRunOfRelease3() {
    addStepOfRelease3();
    Payload item =
        createPayload("{\"sku\":\"a\",\"attributes\":{\"kg\":[0.1,1.00000000000000000001]}}");
    var unused = Payloads.decode(item, Item.class);
    Workflow<Void, String> handler =
        (context, input) ->
            runStep(context, "")
                + context.step(
                    "pay", String.class, step -> Payloads.decode(item, Item.class).sku());

    assertThat(getResult(Void.class, handler)).isEqualTo("a");
    assertThat(getResult(Void.class, handler)).isEqualTo("a");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void valueThatANewRunHasCachedParksARunOfRelease3(boolean isFromStep, boolean hasCurrentRecord) {
    var cache = new ConcurrentHashMap<String, Price>();
    Supplier<Price> cachedPrice = () -> cache.computeIfAbsent("price", key -> decodePrice());
    assumptions.clear();
    var unused =
        getResult(
            Void.class,
            (context, input) ->
                isFromStep
                    ? context.step("load", String.class, step -> cachedPrice.get().toString())
                    : cachedPrice.get().toString());
    addStepOfRelease3();
    if (hasCurrentRecord) {
      task.getCodecBuilder().setVersion(4).setEarlierVersion(3).setEarlierLength(1);
    }
    Workflow<Void, String> handler = (context, input) -> runStep(context, cachedPrice.get());

    assertParksFor(ReplayAssumption.NO_SHARED_VALUES, Void.class, handler);

    assumptions.add(ReplayAssumption.NO_SHARED_VALUES);
    assertThat(getResult(Void.class, handler)).isEqualTo(new Price(5).toString());
  }

  @Test
  void valueThatARunOfRelease3HasCachedParksANewRun() {
    var cache = new ConcurrentHashMap<String, Price>();
    Workflow<Void, String> handler =
        (context, input) -> runStep(context, cache.computeIfAbsent("price", key -> decodePrice()));
    addStepOfRelease3();
    assertThat(getResult(Void.class, handler)).isEqualTo(new Price(500).toString());

    task.getCodecBuilder().setVersion(CodecVersion.CURRENT);

    assertParksFor(ReplayAssumption.NO_SHARED_VALUES, Void.class, handler);
  }

  @Test
  void eventThatANewRunDecodesItselfParksNoRunOfRelease3() {
    assumptions.clear();
    task.getCodecBuilder().setVersion(CodecVersion.CURRENT);
    addEvent("{\"euros\":500}");
    assertThat(getResult(Void.class, (context, input) -> decodeRawPrice(context)))
        .isEqualTo(new Price(5).toString());
    history.clear();
    addStepOfRelease3();

    assertThat(getResult(Void.class, (context, input) -> runStep(context, "done")))
        .isEqualTo("done");
  }

  private static String decodeRawPrice(WorkflowContext context) {
    EncodedValue value = context.waitFor(EventKey.of("value", EncodedValue.class)).payload();
    return String.valueOf(value.decode(Price.class));
  }

  static final class MutablePrice {
    @JsonDeserialize(converter = ToEuros.class)
    public long euros;
  }

  @Test
  void changedValueOfAnUpdatingReaderParksARunOfRelease3() throws IOException {
    addStepOfRelease3();
    var mapper = JacksonCodec.createMapperBuilder().build();
    var price = new MutablePrice();
    Workflow<Void, String> handler = (context, input) -> runStep(context, price.euros);
    List<Integer> list = new ArrayList<>(List.of(1));
    assertThat(mapper.readerForUpdating(list).<List<Integer>>readValue("[2]"))
        .containsExactly(1, 2);
    assertThat(getResult(Void.class, handler)).isEqualTo("0");

    var unused = mapper.readerForUpdating(price).readValue("{\"euros\":500}");

    assertThat(price.euros).isEqualTo(5);
    assertParksFor(ReplayAssumption.NO_SHARED_VALUES, Void.class, handler);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void valueOfACurrentSenderKeepsItsMeaningAtAnEarlierPosition(int earlierVersion) {
    Payload price = Payloads.encodeUnchanged(codec, new Price(12), Object.class);
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .setInput(price)
        .getCodecBuilder()
        .setVersion(4)
        .setEarlierVersion(earlierVersion)
        .setFirstPosition(2)
        .setEarlierLength(2);
    addEvent("value", price);
    addEvent("value", price);

    assertThat(
            getResult(
                Price.class,
                (context, input) ->
                    input + readEvent(context, Price.class) + decodeRawPrice(context)))
        .isEqualTo(new Price(12).toString().repeat(3));
  }

  @Test
  void onlyAValueThatRelease3ReadsDifferentlyNeedsTheCurrentCodec() {
    assertThat(
            Stream.of(
                new Price(12),
                List.of(new Price(12)),
                new Charge("declined"),
                new Price(0),
                new Route(Set.copyOf(PORTS))))
        .map(value -> Payloads.encodeUnchanged(codec, value, Object.class).getNeedsCurrentCodec())
        .containsExactly(true, true, true, false, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void eventOfAHandlerNeedsTheCurrentCodecIfThatWroteIt(int stateMachineVersion) {
    task.setStateMachineVersion(stateMachineVersion);

    Command command =
        runHandler(
            Void.class,
            (context, input) -> {
              context.send("other", EventKey.of("price", Price.class), new Price(12));
              return "";
            });

    assertThat(command.getCommit().getEntries(0).getSendEvent().getPayload().getNeedsCurrentCodec())
        .isEqualTo(stateMachineVersion == 4);
  }

  /** Release 0.3.0 ignores the annotations, and stores the amount as it is. */
  record Price(
      @JsonSerialize(converter = ToCents.class) @JsonDeserialize(converter = ToEuros.class)
          long euros) {}

  static final class ToCents extends StdConverter<Long, Long> {
    @Override
    public Long convert(Long euros) {
      return euros * 100;
    }
  }

  static final class ToEuros extends StdConverter<Long, Long> {
    @Override
    public Long convert(Long cents) {
      return cents / 100;
    }
  }

  @Test
  void parallelResultsOfTwoReleasesAreDecodedAsTheyWereEncoded() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .getCodecBuilder()
        .setVersion(CodecVersion.SECOND_STRICT);
    var recorded =
        StepEntry.newBuilder().setName("net").setResult(createPayload("{\"euros\":500}"));
    history.add(HistoryEntry.newBuilder().setStep(recorded).build());
    var net = new Step<>("net", Price.class, StepOptions.DEFAULT, step -> new Price(0));
    var tax = new Step<>("tax", Price.class, StepOptions.DEFAULT, step -> new Price(95));
    Workflow<Void, String> handler =
        (context, input) ->
            context.parallel(List.of(net, tax))
                + ""
                + context.scope("total", Price.class, () -> new Price(595));
    String expected = List.of(new Price(500), new Price(95)) + "" + new Price(595);

    assertThat(getResult(Void.class, handler)).isEqualTo(expected);

    CommitTask commit = decision.commands().getLast().getCommit();
    assertThat(commit.getEntries(0).getStep().getResult().getData().toStringUtf8())
        .contains("9500");
    task.setCodec(commit.getCodec());
    history.addAll(commit.getEntriesList());
    assertThat(getResult(Void.class, handler)).isEqualTo(expected);
  }

  @Test
  void partitionAtVersion3GetsOnlyWhatRelease3CanReplay() {
    task.setStateMachineVersion(3);

    var unused =
        getResult(
            Void.class,
            (context, input) ->
                context.step("price", Price.class, step -> new Price(95)).toString());

    CommitTask commit = decision.commands().getLast().getCommit();
    assertThat(commit.getCodec().getVersion()).isEqualTo(CodecVersion.SECOND_STRICT);
    assertThat(commit.getEntries(0).getStep())
        .isEqualTo(
            StepEntry.newBuilder()
                .setName("price")
                .setResult(createPayload("{\"euros\":95}"))
                .build());
  }

  @Test
  void rulesAreCommittedBeforeTheFirstStepAfterAnEarlierWorker() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addEvent(ROUTE_JSON);
    assertRulesAreCommittedFirst(
        Void.class, (context, input) -> failInStep(context, readEvent(context, Route.class)));
  }

  @Test
  void inputThatAllRulesDecodeAlikeNeedsNoCommit() {
    task.setInput(createPayload(ROUTE_JSON));
    Command command = runUntilDecision(Route.class, CodecVersionTest::runStep, false);
    assertThat(command.getCommit().hasComplete()).isTrue();
  }

  @Test
  void stepThatAnEarlierWorkerAnnouncedIsNotExecuted() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    history.add(MarkerRecorder.createEntry(MarkerKind.MARKER_KIND_STEP_START, "act", 0));
    var callCount = new AtomicInteger();
    StepOptions options = StepOptions.DEFAULT.atMostOnce();

    var unused =
        runHandler(
            Void.class,
            (context, input) ->
                context.step(
                    "act", String.class, options, step -> "" + callCount.incrementAndGet()));

    assertThat(callCount).hasValue(0);
  }

  @Test
  void rulesAreCommittedBeforeAStepInParallelWithOneThatAnEarlierWorkerAnnounced() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    history.add(MarkerRecorder.createEntry(MarkerKind.MARKER_KIND_STEP_START, "charge", 0));
    var callCount = new AtomicInteger();
    var charge = new Step<>("charge", Integer.class, StepOptions.DEFAULT.atMostOnce(), step -> 0);
    var ship =
        new Step<>("ship", Integer.class, StepOptions.DEFAULT, step -> callCount.incrementAndGet());

    Command first =
        runUntilDecision(
            Void.class,
            (context, input) -> context.parallel(List.of(charge, ship)).toString(),
            false);

    assertThat(first.getCommit().hasCodec()).isTrue();
    assertThat(callCount).as("executions of ship before the first commit").hasValue(0);
  }

  private <I> void assertParksFor(
      ReplayAssumption assumption, Class<I> inputType, Workflow<I, String> handler) {
    var unused = runHandler(inputType, handler);
    assertThat(decision.commands()).hasSize(1);
    assertThat(decision.commands().getFirst().getFailTask().getPark()).isTrue();
    assertThat(decision.commands().getFirst().getFailTask().getCause().getMessage())
        .contains(assumption.name());
  }

  private <I> void assertRulesAreCommittedFirst(Class<I> inputType, Workflow<I, String> handler) {
    CommitTask commit = runUntilDecision(inputType, handler, false).getCommit();
    assertThat(commit.getEntriesList()).isEmpty();
    assertThat(commit.hasCodec()).isTrue();
  }

  private static String failInStep(WorkflowContext context, Object value) {
    return context.step(
        "act",
        String.class,
        step -> {
          throw new IllegalStateException("the step has started with " + value);
        });
  }

  @Test
  void collectionWithoutASetterIsEmptyOnlyWhereTheSecondReleaseDecodedIt() {
    task.setInput(createPayload(MANIFEST_JSON))
        .getCodecBuilder()
        .setVersion(CodecVersion.SECOND_STRICT);
    Workflow<Manifest, String> handler = (context, input) -> runStep(context, input.getParcels());
    assertThat(getResult(Manifest.class, handler)).isEqualTo("[p-1, p-2]");

    task.clearCodec();
    addStep();
    assertThat(getResult(Manifest.class, handler)).isEqualTo("[p-1, p-2]");

    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    assertThat(getResult(Manifest.class, handler)).isEqualTo("[]");
  }

  @Test
  void errorThatTheFirstReleaseCaughtIsThrownAgain() {
    addEvent("{\"cents\":900,\"note\":\"deposit\"}");
    addStep();
    assumptions.add(ReplayAssumption.TYPES_UNCHANGED_SINCE_0_1_0);

    assertThat(getResult(Void.class, CodecVersionTest::readPayment)).isEqualTo("caught");
  }

  @Test
  void commitAfterTheLastWorkerOfTheFirstReleaseSelectsTheRulesOfTheSecond() {
    addEvent("{\"cents\":900,\"note\":\"deposit\"}");
    addStep();
    task.setHasProtocol2Commit(true);
    assertParksFor(
        ReplayAssumption.LAST_WORKER_WAS_0_2_0, Void.class, CodecVersionTest::readPayment);

    assumptions.add(ReplayAssumption.LAST_WORKER_WAS_0_2_0);
    assertThat(getResult(Void.class, CodecVersionTest::readPayment)).contains("deposit");
  }

  @Test
  void commitsOfTheTaskItselfDoNotChangeTheRules() {
    addEvent("{\"cents\":900,\"note\":\"deposit\"}");
    addStep();
    assumptions.add(ReplayAssumption.TYPES_UNCHANGED_SINCE_0_1_0);
    ownEntries.add(history.getLast().toBuilder().setRecordedAt(COMMIT_TIME + 1).build());

    assertThat(
            getResult(Void.class, (context, input) -> runStep(context, readPayment(context, null))))
        .isEqualTo("caught");
  }

  @Test
  void optionalFieldThatADeployAddsIsEmptyInAValueOfTheFirstRelease() {
    addEvent("{\"cents\":50}");
    addStep();

    assertThat(getResult(Void.class, CodecVersionTest::readPayment)).contains("Optional.empty");
  }

  @Test
  void catchDoesNotSeeAnEventOnWhichALostTaskMayHaveActed() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE);
    addEvent("{\"amount\":950}");
    Command command = runHandler(Void.class, CodecVersionTest::readPayment);
    assertThat(EventDecoder.isHandlerError(command.getCommit().getEntries(0))).isTrue();

    task.setEarlierBuilds(EarlierBuilds.getDefaultInstance());
    assertThat(
            runHandler(Void.class, CodecVersionTest::readPayment)
                .getFailTask()
                .getCause()
                .getMessage())
        .contains("event 1", "cents");
  }

  @Test
  void parkedRunReportsThatItsBuildCannotDecode() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE).setEarlierBuilds(EarlierBuilds.getDefaultInstance());
    addEvent("{\"amount\":950}");

    Command command = runHandler(Void.class, CodecVersionTest::readPayment);

    assertThat(command.getFailTask().getDecodingFailed()).isTrue();
  }

  @Test
  void catchSeesAMalformedEventOfARestoredRunThatNoOtherBuildHad() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE).getEarlierBuildsBuilder().setAllowsDecodeError(true);
    addEvent("{\"amount\":950}");

    Command command = runHandler(Void.class, CodecVersionTest::readPayment);

    assertThat(command.getCommit().getEntriesList()).anyMatch(EventDecoder::isHandlerError);
  }

  @Test
  void catchDoesNotSeeAnEventThatThisReleaseDecodedInAGenerationOfTheFirst() {
    addStep();
    var unused = getResult(Void.class, (context, input) -> runStep(context, ""));
    task.setCodec(decision.commands().getLast().getCommit().getCodec());
    addEvent("{\"cents\":\"many\"}");
    addStep();

    Command command =
        runHandler(
            Void.class, (context, input) -> runStep(context, "") + readPayment(context, null));

    assertThat(command.getFailTask().getCause().getMessage()).contains("event 2", "cents");
  }

  @Test
  void catchDoesNotSeeAnEventThatTheFirstReleaseDecodedAsAnotherType() {
    // The earlier type had a String for this field.
    addEvent("{\"cents\":\"many\"}");
    addStep();

    assertParksFor(
        ReplayAssumption.TYPES_UNCHANGED_SINCE_0_1_0, Void.class, CodecVersionTest::readPayment);
  }

  @Test
  void lenientMapperReadsAnInputWithAnUnknownField() {
    codec =
        new JacksonCodec(
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES));
    task.setInput(createPayload("{\"id\":\"i-1\",\"note\":\"fragile\"}"));
    addStep();

    assertThat(getResult(Invoice.class, (context, input) -> runStep(context, input.id())))
        .isEqualTo("i-1");
  }

  record Scan(Date time) {}

  @Test
  void dateThatTheFirstReleaseTruncatedStillReplays() {
    task.setInput(createPayload("{\"time\":\"2026-01-01T00:00:00.123456Z\"}"));
    addStep();

    assertThat(getResult(Scan.class, (context, scan) -> runStep(context, scan.time().toInstant())))
        .isEqualTo("2026-01-01T00:00:00.123Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mapper", "copy", "cached reader", "conversion"})
  void codecThatCallsAMapperKeepsTheRulesOfEarlierWorkers(String call) {
    var mapper = JacksonCodec.createMapperBuilder().build();
    var reader = mapper.readerFor(Route.class);
    codec =
        new PayloadCodec() {
          @Override
          public EncodedValue encode(Object value, Type type) throws IOException {
            return JacksonCodec.DEFAULT.encode(value, type);
          }

          @Override
          public Object decode(EncodedValue value, Type type) throws IOException {
            byte[] json = value.getBytes();
            var javaType = mapper.constructType(type);
            return switch (call) {
              case "mapper" -> mapper.readValue(json, javaType);
              case "copy" -> mapper.rebuild().build().readValue(json, javaType);
              case "cached reader" -> reader.forType(javaType).readValue(json);
              default -> mapper.convertValue(mapper.readTree(json), javaType);
            };
          }
        };

    verifyRulesOfEachEntry();
  }

  static final class EurosToCents extends StdConverter<Long, Long> {
    @Override
    public Long convert(Long euros) {
      return euros * 100;
    }
  }

  record Refund(@JsonDeserialize(converter = EurosToCents.class) Long cents) {}

  @ParameterizedTest
  @ValueSource(
      strings = {"marked event", "event of version 3", "event in a step", "input", "child result"})
  void valueThatDependsOnAnUnknownSenderParksTheRun(String source) {
    String json = "{\"cents\":1200}";
    Payload marked = createPayload(json).toBuilder().setCodecUnknown(true).build();
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE).getCodecBuilder().setVersion(CodecVersion.CURRENT);
    Workflow<Refund, String> handler = (context, input) -> readEvent(context, Refund.class);
    switch (source) {
      case "marked event" -> addEvent("value", marked);
      case "event of version 3" -> addEvent(json);
      case "event in a step" -> {
        addEvent("value", marked);
        handler =
            (context, input) -> {
              var event = context.waitFor(EventKey.of("value", Refund.class));
              return context.step("act", String.class, step -> event.payload().toString());
            };
      }
      case "input" -> {
        task.setInput(marked);
        handler = (context, input) -> input.toString();
      }
      default -> {
        var start = HistoryEntry.newBuilder().setRecordedAt(COMMIT_TIME);
        start
            .getStartChildBuilder()
            .setRunId("child")
            .setWorkflow("plan")
            .setResult(ResultCode.RESULT_CODE_STARTED);
        history.add(start.build());
        var outcome =
            ChildOutcome.newBuilder()
                .setStatus(RunStatus.RUN_STATUS_COMPLETED)
                .setResult(createPayload(json));
        addEvent(
            Limits.CHILD_EVENT_PREFIX + "child",
            marked.toBuilder().setData(outcome.build().toByteString()).build());
        handler =
            (context, input) ->
                context.startChild("child", "plan", null, Refund.class).awaitResult().toString();
      }
    }
    task.setUnmarkedEventCount(source.equals("event of version 3") ? 1 : 0);

    assertParksFor(ReplayAssumption.UNKNOWN_SENDERS_WERE_0_3_0, Refund.class, handler);

    assumptions.add(ReplayAssumption.UNKNOWN_SENDERS_WERE_0_3_0);
    assertThat(getResult(Refund.class, handler)).isEqualTo("Refund[cents=1200]");
    assumptions.remove(ReplayAssumption.UNKNOWN_SENDERS_WERE_0_3_0);
    assumptions.add(ReplayAssumption.UNKNOWN_SENDERS_WERE_CURRENT);
    assertThat(getResult(Refund.class, handler)).isEqualTo("Refund[cents=120000]");
  }

  @Test
  void assumptionAboutUnknownSendersLeavesOtherEventsAlone() {
    task.setKeyScheme(KEY_SCHEME_OCCURRENCE)
        .setUnmarkedEventCount(1)
        .getCodecBuilder()
        .setVersion(CodecVersion.CURRENT);
    assumptions.add(ReplayAssumption.UNKNOWN_SENDERS_WERE_0_3_0);
    addEvent("{\"cents\":1200}");
    addEvent("{\"cents\":12}");

    assertThat(
            getResult(
                Void.class,
                (context, input) ->
                    readEvent(context, Refund.class) + readEvent(context, Refund.class)))
        .isEqualTo("Refund[cents=1200]".repeat(2));
  }

  @Override
  public Task getTask() {
    return task.build();
  }

  @Override
  public boolean isOwned() {
    return true;
  }

  @Override
  public void onDecision(Decision decision) {
    this.decision = decision;
  }

  private static String readPayment(WorkflowContext context, Void input) {
    String outcome;
    try {
      outcome = readEvent(context, Payment.class);
    } catch (PayloadDecodeException e) {
      outcome = "caught";
    }
    return runStep(context, outcome);
  }

  private static String readEvent(WorkflowContext context, Class<?> type) {
    return context.waitFor(EventKey.of("value", type)).payload().toString();
  }

  /** Executes or replays a step, and returns the text of {@code value}. */
  private static String runStep(WorkflowContext context, Object value) {
    context.step("act", step -> {});
    return value.toString();
  }

  private <I> String getResult(Class<I> inputType, Workflow<I, String> handler) {
    Command command = runHandler(inputType, handler);
    assertThat(command.getCommit().hasComplete()).as("%s", command).isTrue();
    return command.getCommit().getComplete().getData().toStringUtf8().replace("\"", "");
  }

  /** Continues, as a worker does, after a commit that only records the rules. */
  private <I> Command runHandler(Class<I> inputType, Workflow<I, String> handler) {
    Command command = runUntilDecision(inputType, handler, false);
    CommitTask commit = command.getCommit();
    return commit.hasCodec() && commit.getEntriesCount() == 0 && !commit.hasComplete()
        ? runUntilDecision(inputType, handler, true)
        : command;
  }

  private <I> Command runUntilDecision(
      Class<I> inputType, Workflow<I, String> handler, boolean reachedStep) {
    task.setHistoryLength(history.size());
    List<HistoryEntry> entries = new ArrayList<>(history);
    entries.addAll(ownEntries);
    WorkflowDefinition<I> definition =
        WorkflowDefinition.of("test", inputType, handler).withCodec(codec);
    for (ReplayAssumption assumption : assumptions) {
      definition = definition.withAssumption(assumption, "run"::equals);
    }
    new HandlerExecution(
            definition,
            HandlerEnvironment.createInline(() -> 0, new Random(1)),
            getTask(),
            new HistorySlice(entries, entries.size(), reachedStep),
            this)
        .run();
    return decision.commands().getLast();
  }

  private void addStep() {
    var step = StepEntry.newBuilder().setName("act").setResult(createPayload("true"));
    history.add(HistoryEntry.newBuilder().setRecordedAt(COMMIT_TIME).setStep(step).build());
  }

  private void addEvent(String json) {
    addEvent("value", createPayload(json));
  }

  private void addEvent(String name, Payload payload) {
    var event =
        MailboxEvent.newBuilder()
            .setSequence(history.size() + 1L)
            .setName(name)
            .setPayload(payload);
    var wait =
        WaitEntry.newBuilder()
            .addNames(name)
            .setOpenedAt(COMMIT_TIME - 1)
            .setResolution(WaitResolution.WAIT_RESOLUTION_EVENTS)
            .addEvents(event);
    history.add(HistoryEntry.newBuilder().setRecordedAt(COMMIT_TIME).setWait(wait).build());
  }

  private static Payload createPayload(String json) {
    return Payload.newBuilder().setData(ByteString.copyFrom(json, UTF_8)).build();
  }
}
