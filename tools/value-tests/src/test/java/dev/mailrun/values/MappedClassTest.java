package dev.mailrun.values;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIdentityReference;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.TestEnvironment;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import lombok.AllArgsConstructor;
import lombok.Builder;
import lombok.Data;
import lombok.EqualsAndHashCode;
import lombok.NoArgsConstructor;
import lombok.Singular;
import lombok.Value;
import lombok.extern.jackson.Jacksonized;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary Jackson and Lombok classes round-trip, and a value that would change is an error. */
final class MappedClassTest {
  private static final List<String> PORTS = List.of("Shanghai", "Singapore", "Rotterdam", "Berlin");

  @JsonIgnoreProperties(ignoreUnknown = true)
  @EqualsAndHashCode(of = "id")
  static class Invoice {
    public String id = "a";
  }

  static final class DiscountedInvoice extends Invoice {
    public long discountCents = 300;
  }

  @EqualsAndHashCode(of = "id")
  static final class Account {
    public final String id;
    private long paidCents;

    @JsonCreator
    Account(@JsonProperty("id") String id) {
      this.id = id;
    }

    Account pay(long cents) {
      paidCents = cents;
      return this;
    }
  }

  @AllArgsConstructor
  @NoArgsConstructor
  static final class Page extends ArrayList<String> {
    String nextPageToken;
  }

  record Accounts(Set<Account> set, Map<String, Account> map, Optional<Account> optional) {}

  record Prices(SortedSet<Integer> cents) {}

  record Headers(Map<String, String> values) {}

  record Route(Set<String> ports, HashSet<DayOfWeek> days, HashMap<String, Integer> hours) {}

  static final class Price {
    private long cents = 1000;

    public long getCents() {
      return cents * 12 / 10;
    }
  }

  @Data
  static final class Login {
    private String user = "zefra";
    private transient String password;
  }

  @Data
  static final class Session {
    private String user = "zefra";
    @JsonIgnore private String xToken;
  }

  @Value
  @Builder
  @Jacksonized
  static class Order {
    @Builder.Default int quantity = 1;
    @Singular List<String> tags;
    @Singular Map<String, Integer> weights;

    public int getTagCount() {
      return tags.size();
    }
  }

  @Value
  @Builder
  @Jacksonized
  static class Arrival {
    @JsonFormat(pattern = "dd.MM.yyyy")
    LocalDate ETA;
  }

  @Data
  static final class Label {
    private String URL;
    private String eTag;
  }

  record Delivery(
      @JsonFormat(pattern = "yyyy-MM-dd") LocalDate date,
      @JsonFormat(pattern = "'day' yyyyMMdd HH:mm") LocalDateTime time,
      @JsonFormat(pattern = "yyyy-MM") List<YearMonth> months,
      @JsonFormat(pattern = "yyyyMMddHHmmss", timezone = "UTC") Instant instant) {}

  record Times(
      @JsonFormat(without = READ_DATE_TIMESTAMPS_AS_NANOSECONDS) Optional<Instant> instant,
      @JsonFormat(without = READ_DATE_TIMESTAMPS_AS_NANOSECONDS) Optional<OffsetDateTime> offset,
      @JsonFormat(without = READ_DATE_TIMESTAMPS_AS_NANOSECONDS) Optional<ZonedDateTime> zoned,
      @JsonFormat(pattern = "MILLIS") Optional<Duration> duration,
      @JsonFormat(timezone = "UTC") Optional<Instant> withoutUnit) {}

  record Seconds(
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant instant,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER, without = READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          Instant readAsMillis) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  interface Payment {}

  record Card(long cents) implements Payment {
    public String getType() {
      return "card";
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Scan.class, name = "scan"))
  @Data
  abstract static class Milestone {
    private String type;
  }

  static final class Scan extends Milestone {}

  record IgnoredComponent(String user, @JsonIgnore String token) {}

  @JsonIgnoreProperties("token")
  record IgnoredName(String user, String token) {}

  static final class IgnoredGetter {
    public String user = "zefra";
    private String token;

    @JsonIgnore
    public String getToken() {
      return token;
    }
  }

  static final class ReadOnlyField {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String token;
  }

  static class Manifest {
    private String mId = "m";
    private final List<String> mParcels = new ArrayList<>(List.of("initial"));

    public String getId() {
      return mId;
    }

    public void setId(String id) {
      mId = id;
    }

    public List<String> getParcels() {
      return mParcels;
    }

    public List<String> getSortedParcels() {
      return mParcels.stream().sorted().toList();
    }
  }

  static final class CopyingManifest extends Manifest {
    @Override
    public List<String> getParcels() {
      return new ArrayList<>(super.getParcels());
    }
  }

  private final TestEnvironment environment = new TestEnvironment().allowTaskFailures();

  static Stream<Arguments> listChangingValues() {
    Account paid = new Account("a").pay(950);
    var reversed = new TreeSet<Integer>(Comparator.reverseOrder());
    reversed.add(100);
    var caseInsensitive = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    caseInsensitive.put("X-Status", "paid");
    var readOnly = new ReadOnlyField();
    readOnly.token = "a";
    return Stream.of(
        arguments(Invoice.class, new DiscountedInvoice(), "DiscountedInvoice"),
        arguments(Account.class, paid, "paidCents"),
        arguments(Page.class, new Page("page-2"), "nextPageToken"),
        arguments(Accounts.class, new Accounts(Set.of(paid), Map.of(), Optional.empty()), "set"),
        arguments(
            Accounts.class,
            new Accounts(Set.of(), Map.of("a", paid), Optional.empty()),
            "paidCents"),
        arguments(Accounts.class, new Accounts(Set.of(), Map.of(), Optional.of(paid)), "paidCents"),
        arguments(Prices.class, new Prices(reversed), "cents changes its comparator"),
        arguments(Headers.class, new Headers(caseInsensitive), "values changes its comparator"),
        arguments(ReadOnlyField.class, readOnly, "token"));
  }

  @ParameterizedTest(name = "{index}: {2}")
  @MethodSource("listChangingValues")
  <T> void recordedValueThatWouldChangeParksTheRun(Class<T> type, T value, String expectedText) {
    assertParks((context, input) -> context.step("load", type, step -> value), expectedText);
    assertParks((context, input) -> context.scope("load", type, () -> value), expectedText);
    assertParks((context, input) -> context.loop("load", type, value, Loop::exit), expectedText);
    MailrunClient client =
        environment
            .register(
                WorkflowDefinition.of(
                    "test",
                    type,
                    (context, input) -> input == null ? context.continueAsNew(value) : null))
            .getClient();
    client.start("run", "test", null);
    assertThat(client.describe("run").orElseThrow().failure().orElseThrow().message())
        .contains(expectedText);
  }

  static Stream<Object> listOrdinaryValues() {
    var label = new Label();
    label.setURL("labels/1");
    label.setETag("a");
    var scan = new Scan();
    scan.setType("scan");
    Instant instant = Instant.parse("2026-03-14T09:30:00Z");
    return Stream.of(
        Order.builder().quantity(3).tag("fragile").weight("net", 2).build(),
        label,
        new Delivery(
            LocalDate.of(2026, 3, 14),
            LocalDateTime.of(2026, 3, 14, 9, 30),
            List.of(YearMonth.of(2026, 3)),
            instant),
        new Seconds(instant.plusNanos(1), instant),
        new Card(950),
        scan);
  }

  @ParameterizedTest
  @MethodSource("listOrdinaryValues")
  void ordinaryValueRoundTrips(Object value) {
    assertThat(passThroughStep(value)).usingRecursiveComparison().isEqualTo(value);
  }

  @Test
  void setsAndMapsKeepTheirOrder() {
    var days = new LinkedHashSet<>(List.of(DayOfWeek.values()).reversed());
    var hours = new LinkedHashMap<String, Integer>();
    PORTS.forEach(port -> hours.put(port, 1));
    var route = new Route(new LinkedHashSet<>(PORTS), days, hours);
    assertThat(passThroughStep(route)).hasToString(route.toString());
  }

  static Stream<Object> listValuesWithASecret() {
    var login = new Login();
    login.setPassword("secret");
    var getter = new IgnoredGetter();
    getter.token = "secret";
    var session = new Session();
    session.setXToken("secret");
    return Stream.of(
        login,
        session,
        getter,
        new IgnoredComponent("zefra", "secret"),
        new IgnoredName("zefra", "secret"));
  }

  @ParameterizedTest
  @MethodSource("listValuesWithASecret")
  void excludedFieldIsNotStored(Object value) {
    assertThat(EncodedValue.of(value)).isEqualTo(wrapJson("{\"user\":\"zefra\"}"));
    assertThat(passThroughStep(value)).hasFieldOrPropertyWithValue("user", "zefra");
  }

  @Test
  void transientFieldThatAnEarlierReleaseStoredIsStillRead() throws Exception {
    EncodedValue json = wrapJson("{\"user\":\"zefra\",\"password\":\"secret\"}");
    assertThat(JacksonCodec.DEFAULT.decodeRecorded(json, Login.class))
        .hasFieldOrPropertyWithValue("password", "secret");
  }

  @Test
  void acronymPropertyDecodesFromEitherName() {
    assertThat(wrapJson("{\"url\":\"a\",\"etag\":\"b\"}").decode(Label.class))
        .isEqualTo(wrapJson("{\"URL\":\"a\",\"eTag\":\"b\"}").decode(Label.class))
        .hasToString("MappedClassTest.Label(URL=a, eTag=b)");
    assertThatThrownBy(() -> wrapJson("{\"url\":\"a\"}").decode(Label.class))
        .hasMessageFindingMatch("(?i)etag");
  }

  @Test
  void builderStillRequiresThePropertiesOfItsClass() {
    assertThatThrownBy(() -> wrapJson("{\"tags\":[],\"weights\":{}}").decode(Order.class))
        .hasMessageContaining("field /quantity:");
  }

  @Test
  void patternStillRefusesADayThatDoesNotExist() {
    assertThatThrownBy(() -> wrapJson("{\"date\":\"2026-02-30\"}").decode(Delivery.class))
        .hasMessageContainingAll("field /date", "FEBRUARY 30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1767225600000.0", "1767225600000.25", "1.7672256E12", "\"1767225600000.0\""})
  void fractionOfMillisecondsIsNotReadAsSeconds(String number) {
    for (String field : List.of("instant", "offset", "zoned", "duration", "withoutUnit")) {
      assertThatThrownBy(
              () -> wrapJson("{\"" + field + "\":" + number + "}").decode(Times.class), field)
          .hasMessageContaining("field /" + field);
    }
  }

  @Test
  void integerIsATimeOnlyWithADeclaredUnit() {
    Times times = wrapJson("{\"instant\":1767225600000,\"duration\":1500}").decode(Times.class);
    assertThat(times.instant()).contains(Instant.parse("2026-01-01T00:00:00Z"));
    assertThat(times.duration()).contains(Duration.ofMillis(1500));
    assertThatThrownBy(() -> wrapJson("{\"withoutUnit\":1767225600000}").decode(Times.class))
        .hasMessageContaining("field /withoutUnit");
  }

  @Test
  void derivedCollectionMayPrecedeItsSourceInAnEarlierRun() throws Exception {
    String json =
        "{\"id\":\"m\",\"sortedParcels\":[\"a\",\"b\",\"c\"],\"parcels\":[\"c\",\"b\",\"a\"]}";

    assertThat(Json.decodeInEarlierRun(json, Manifest.class).getParcels())
        .containsExactly("c", "b", "a");
  }

  @Test
  void collectionThatNothingCanFillIsAnErrorInAnEarlierRun() {
    assertThatThrownBy(
            () ->
                Json.decodeInEarlierRun(
                    "{\"id\":\"m\",\"parcels\":[\"a\",\"b\"]}", CopyingManifest.class))
        .hasMessageContaining("field /parcels");
  }

  static Stream<Object> listValuesThatChangeInTransfer() {
    return Stream.of(new Price(), Map.of("prices", List.of(new Price())), new Holder(new Price()));
  }

  record Holder(Object content) {}

  @ParameterizedTest
  @MethodSource("listValuesThatChangeInTransfer")
  void valueThatWouldChangeBetweenRunsIsRefused(Object value) {
    EventKey<Object> key = EventKey.of("value", Object.class);
    assertParks((context, input) -> value, "cents");
    assertParks((context, input) -> context.send("other", key, value), "cents");
    assertParks(
        (context, input) -> context.startChild("child", "other", value, Void.class).runId(),
        "cents");
    assertParks((context, input) -> context.continueAsNew(value), "cents");
    assertThatThrownBy(() -> environment.getClient().start("other", "test", value))
        .hasMessageContaining("cents");
    assertThatThrownBy(() -> environment.getClient().send("other", key, value))
        .hasMessageContaining("cents");
  }

  @Test
  void untypedValueMayChangeItsJdkClassBetweenRuns() {
    var value =
        new Holder(Map.of(1, 5L, 2, Set.of(Instant.EPOCH), 3, DayOfWeek.MONDAY, 4, new Invoice()));
    assertThat(runWorkflow((context, input) -> value).state()).isEqualTo(RunState.COMPLETED);
  }

  static final class Labels {
    private final transient List<String> tags = new ArrayList<>();
    private final transient Map<String, Object> attributes = new LinkedHashMap<>();
    private transient String note = "initial";
    private transient long count;
    @JsonIgnore private final List<String> mMarks = new ArrayList<>();

    @JsonProperty
    public List<String> getTags() {
      return List.copyOf(tags);
    }

    @JsonProperty
    public Map<String, Object> getAttributes() {
      return attributes;
    }

    @JsonProperty
    public Optional<String> getNote() {
      return Optional.ofNullable(note);
    }

    @JsonProperty("total")
    public long getCount() {
      return count;
    }

    @JsonProperty
    public List<String> getMarks() {
      return mMarks;
    }
  }

  @Test
  void excludedFieldWithAnAnnotatedGetterNeedsNoSetter() {
    var labels = new Labels();
    labels.tags.add("fragile");
    labels.note = null;
    labels.count = 5;
    labels.mMarks.add("up");

    assertThat(passThroughStep(labels)).usingRecursiveComparison().isEqualTo(labels);
  }

  @Test
  void transientFieldWithAnAnnotatedGetterIsCompared() {
    var labels = new Labels();
    labels.attributes.put("grams", 5L);

    assertParks((context, input) -> runStep(context, Labels.class, labels), "attributes");
  }

  interface Named {
    String name();
  }

  record Harbour(String name) implements Named {}

  static final class Itinerary {
    public List<Harbour> harbours = new ArrayList<>();
    private transient List<Harbour> reversed;
    private transient List<Named> calls;

    @JsonProperty
    public List<Harbour> getOpen() {
      return harbours;
    }

    @JsonProperty
    public List<Harbour> getReversed() {
      return reversed == null ? reversed = List.copyOf(harbours.reversed()) : reversed;
    }

    @JsonProperty
    public List<Named> getCalls() {
      return calls == null ? calls = List.copyOf(harbours) : calls;
    }
  }

  @Test
  void annotatedGetterMayReturnADerivedValue() {
    var itinerary = new Itinerary();
    itinerary.harbours.add(new Harbour("Oslo"));

    var copy = (Itinerary) passThroughStep(itinerary);
    Itinerary sent =
        wrapJson("{\"harbours\":[{\"name\":\"Oslo\"}],\"open\":[]}").decode(Itinerary.class);

    assertThat(copy.getReversed().getFirst()).isSameAs(copy.harbours.getFirst());
    assertThat(copy.getCalls()).isEqualTo(itinerary.harbours);
    assertThat(sent.harbours).isEqualTo(itinerary.harbours);
  }

  @Test
  void elementOfAGenericEventKeepsTheFieldsOfItsSubclass() {
    var key = EventKey.of("invoices", new TypeToken<List<Invoice>>() {});
    var workflow =
        WorkflowDefinition.of(
            "test", Void.class, (context, input) -> context.waitFor(key).payload());
    MailrunClient client = new TestEnvironment().register(workflow).getClient();
    client.start("run", "test", null);

    client.send("run", key, List.of(new DiscountedInvoice()));

    assertThat(client.getEvent("run", 1).payload().orElseThrow().decode(Object.class))
        .isEqualTo(List.of(Map.of("id", "a", "discountCents", 300)));
  }

  static final class Authorization {
    public long cents;
    public String error;

    @JsonIgnore
    public boolean isError() {
      return error != null;
    }
  }

  @Test
  void fieldWithTheNameOfAnIgnoredPredicateIsCompared() {
    var authorization = new Authorization();
    authorization.error = "card declined";

    assertParks((context, input) -> runStep(context, Authorization.class, authorization), ".error");
  }

  static final class Tour {
    public List<String> stops;

    public String getNextStop() {
      return stops.removeFirst();
    }
  }

  @Test
  void noGetterOfAnInputIsCalledBeforeTheHandler() throws Exception {
    var workflow = WorkflowDefinition.of("test", Tour.class, (context, tour) -> tour.stops);
    MailrunClient client = new TestEnvironment().register(workflow).getClient();

    client.start("run", "test", Map.of("stops", PORTS));

    assertThat(client.awaitResult("run", Object.class, Duration.ZERO)).isEqualTo(PORTS);
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static final class LinkedStop {
    public int id;
    public Object load;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    @JsonIdentityReference(alwaysAsId = true)
    public LinkedStop next;
  }

  @Test
  void longChainOfReferencesIsComparedToItsEnd() throws Exception {
    var stops = new LinkedStop[10_000];
    for (int index = stops.length - 1; index >= 0; index--) {
      stops[index] = new LinkedStop();
      stops[index].id = index;
      stops[index].next = index + 1 < stops.length ? stops[index + 1] : null;
    }
    var workflow =
        WorkflowDefinition.of(
            "test",
            LinkedStop[].class,
            (context, input) -> runStep(context, LinkedStop[].class, input).length);
    MailrunClient client = new TestEnvironment().register(workflow).getClient();

    client.start("run", "test", stops);
    assertThat(client.awaitResult("run", Integer.class, Duration.ZERO)).isEqualTo(stops.length);

    stops[stops.length - 1].load = 5L;
    assertParks((context, input) -> runStep(context, LinkedStop[].class, stops), ".load changes");
  }

  @Test
  void formattedBuilderPropertyInCapitalsRoundTrips() {
    Arrival arrival = Arrival.builder().ETA(LocalDate.of(2030, 1, 2)).build();

    assertThat(EncodedValue.of(arrival).decode(Arrival.class)).isEqualTo(arrival);
  }

  private Object passThroughStep(Object value) {
    List<Object> results = new ArrayList<>();
    RunInfo run =
        runWorkflow((context, input) -> results.add(runStep(context, value.getClass(), value)));
    assertThat(run.failure()).isEmpty();
    return results.getLast();
  }

  private static <T> T runStep(WorkflowContext context, Class<T> type, Object value) {
    return context.step("load", type, step -> type.cast(value));
  }

  private void assertParks(Workflow<Void, Object> handler, String expectedText) {
    RunInfo run = runWorkflow(handler);
    assertThat(run.state()).isEqualTo(RunState.PARKED);
    assertThat(run.failure().orElseThrow().message()).contains(expectedText);
  }

  private static RunInfo runWorkflow(Workflow<Void, Object> handler) {
    MailrunClient client =
        new TestEnvironment()
            .allowTaskFailures()
            .register(WorkflowDefinition.of("test", Void.class, handler))
            .getClient();
    client.start("run", "test", null);
    return client.describe("run").orElseThrow();
  }

  private static EncodedValue wrapJson(String text) {
    return EncodedValue.ofBytes(text.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
  }
}
