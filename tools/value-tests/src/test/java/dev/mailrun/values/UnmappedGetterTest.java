package dev.mailrun.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.TestEnvironment;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A getter without a setter may show a field that nothing assigns. New runs refuse its class. A run
 * that 0.3.0 began replays any value, and accepts a new one only if the getter then returns it.
 */
final class UnmappedGetterTest {
  static final class LazyOrder {
    private final String id;
    private final List<String> parcelCache = new ArrayList<>();
    private boolean initialized;

    @JsonCreator
    LazyOrder(@JsonProperty("id") String id) {
      this.id = id;
    }

    public List<String> getParcels() {
      if (!initialized) {
        parcelCache.add("parcel-" + id);
        initialized = true;
      }
      return List.copyOf(parcelCache);
    }
  }

  @Test
  void lazyGetterAddsItsElementsOnce() throws IOException {
    LazyOrder order = decodeJson("{\"id\": \"17\", \"parcels\": [\"parcel-17\"]}", LazyOrder.class);

    assertThat(order.getParcels()).containsExactly("parcel-17");
  }

  static final class Payment {
    private boolean captured;
    private long capturedCents;

    @JsonCreator
    Payment(@JsonProperty("id") String unused) {}

    public long getCents() {
      return captured ? capturedCents : 0;
    }
  }

  @Test
  void valueForAGetterOfTwoFieldsIsRefused() {
    assertThatThrownBy(() -> decodeJson("{\"id\": \"17\", \"cents\": 4200}", Payment.class))
        .hasMessageContaining("field /cents");
  }

  record Coupon(long expiresAt) {
    boolean hasExpired() {
      return System.currentTimeMillis() > expiresAt;
    }
  }

  interface TimeSource {
    long getMillis();
  }

  static final class Wallet {
    private static final TimeSource TIME_SOURCE = System::currentTimeMillis;

    private final List<Coupon> issuedCoupons = new ArrayList<>();
    private final long expiresAt;
    private boolean revoked;
    private int cachedLength;

    @JsonCreator
    Wallet(@JsonProperty("expiresAt") long expiresAt) {
      this.expiresAt = expiresAt;
      issuedCoupons.add(new Coupon(expiresAt));
    }

    public boolean isValid() {
      return !revoked && !getUsable().isEmpty();
    }

    public List<Coupon> getUsable() {
      return issuedCoupons.stream().filter(coupon -> !coupon.hasExpired()).toList();
    }

    public boolean isOpen() {
      return !revoked && TIME_SOURCE.getMillis() < expiresAt;
    }

    public int getTier() {
      return (int) (expiresAt / 1000);
    }

    int computeLength() {
      if (cachedLength == 0) {
        cachedLength = issuedCoupons.toString().length();
      }
      return cachedLength;
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"valid\": true",
        "\"open\": true",
        "\"usable\": [{\"expiresAt\": 5}]",
        "\"tier\": 2"
      })
  void resultOfAClockOrOfAnEarlierFormulaIsIgnored(String property) throws IOException {
    Wallet wallet = replayJson("{\"expiresAt\": 5, " + property + "}", Wallet.class);

    assertThat(wallet).usingRecursiveComparison().isEqualTo(new Wallet(5));
  }

  static final class Fee {
    public long cents = 5;
  }

  static class Plan {
    private final List<Fee> feeList = new ArrayList<>(List.of(new Fee()));
    private final Map<String, Fee> feeMap = new HashMap<>(Map.of("a", new Fee()));
    private final Map<String, Object> limitMap = new TreeMap<>(Map.of("a", 1L, "b", 2L));
    private final List<String> stageList = List.of("a", "b");
    private final Fee firstFee = new Fee();
    private final long[] levelArray = {1};
    private String noteText = "none";
    private double taxRate = 1;

    public List<Fee> getFees() {
      return new ArrayList<>(feeList);
    }

    public Map<String, Fee> getNamed() {
      return Collections.unmodifiableMap(feeMap);
    }

    public Map<String, Object> getLimits() {
      return Collections.unmodifiableMap(limitMap);
    }

    public List<String> getStages() {
      return new ArrayList<>(stageList);
    }

    public Fee getSetup() {
      return firstFee;
    }

    public long[] getLevels() {
      return levelArray.clone();
    }

    public Optional<String> getNote() {
      return Optional.ofNullable(noteText);
    }

    public double getTax() {
      return taxRate;
    }
  }

  static final class NamedPlan extends Plan {
    @JsonCreator
    NamedPlan(@JsonProperty("id") String unused) {}
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          fees   | [{"cents": 5}]      | [{"cents": 6}]
          named  | {"a": {"cents": 5}} | {"a": {"cents": 6}}
          limits | {"b": 2, "a": 1}    | {"b": 1, "a": 2}
          stages | ["a", "b"]          | ["b", "a"]
          setup  | {"cents": 5}        | {"cents": 6}
          levels | [1]                 | [2]
          note   | "none"              | "fragile"
          tax    | 1                   | "high"
          """)
  void getterOfAnUnassignedFieldAcceptsOnlyItsValue(String name, String exact, String changed)
      throws IOException {
    String prefix = "{\"id\": \"17\", \"" + name + "\": ";

    assertThat(decodeJson(prefix + exact + "}", NamedPlan.class))
        .usingRecursiveComparison()
        .isEqualTo(new NamedPlan("17"));
    assertThatThrownBy(() -> decodeJson(prefix + changed + "}", NamedPlan.class))
        .hasMessageContaining("field /" + name);
  }

  interface Identified {
    String id();
  }

  record Parcel(String id) implements Identified {}

  static final class Shipment {
    private final List<Parcel> parcelList = new ArrayList<>();
    private final List<Long> deadlineList = List.of(5L);

    @JsonCreator
    Shipment(@JsonProperty("id") String unused) {}

    public List<Parcel> getSorted() {
      return parcelList.stream().sorted(Comparator.comparing(Identified::id)).toList();
    }

    public List<Parcel> getView() {
      return new AbstractList<>() {
        @Override
        public int size() {
          return parcelList.size();
        }

        @Override
        public Parcel get(int index) {
          return parcelList.get(index);
        }
      };
    }

    public List<Long> getPending() {
      return deadlineList.stream().filter(time -> time > Wallet.TIME_SOURCE.getMillis()).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sorted", "view"})
  void elementsForAGetterWithUnknownCodeAreRefused(String name) {
    String json = "{\"id\": \"17\", \"" + name + "\": [{\"id\": \"a\"}]}";

    assertThatThrownBy(() -> decodeJson(json, Shipment.class))
        .hasMessageContaining("field /" + name);
  }

  @Test
  void elementsThatAnAbstractClockFiltersAreIgnored() throws IOException {
    assertThat(replayJson("{\"id\": \"17\", \"pending\": [5]}", Shipment.class).getPending())
        .isEmpty();
  }

  record Address(String domain, Optional<String> user) {}

  static final class Contact {
    public final String user;
    private final List<Fee> feeList = List.of(new Fee());
    private final List<Identified> itemList = List.of(new Parcel("a"));
    private final Map<String, Object> attributeMap = Map.of("cents", 5L);
    private final Address parsedAddress;
    private final String upperCaseUser;

    @JsonCreator
    Contact(@JsonProperty("user") String user) {
      this.user = user;
      this.parsedAddress = new Address("example.org", Optional.of(user));
      this.upperCaseUser = user.toUpperCase(Locale.ROOT);
    }

    public List<Fee> getFees() {
      return feeList;
    }

    public List<Identified> getItems() {
      return itemList;
    }

    public Map<String, Object> getAttributes() {
      return attributeMap;
    }

    @JsonIgnoreProperties("user")
    public Address getAddress() {
      return parsedAddress;
    }

    public String getLabel() {
      return upperCaseUser;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          fees       | [{"cents": 5}]            | [{"cents": 6}]
          items      | [{"id": "a"}]             | [{"id": "b"}]
          attributes | {"cents": 5}              | {"cents": 6}
          address    | {"domain": "example.org"} | {"domain": "example.com"}
          label      | null                      | "B"
          """)
  void getterOfAComputedFieldAcceptsOnlyItsJson(String name, String exact, String changed)
      throws IOException {
    String prefix = "{\"user\": \"a\", \"" + name + "\": ";

    assertThat(decodeJson(prefix + exact + "}", Contact.class))
        .usingRecursiveComparison()
        .isEqualTo(new Contact("a"));
    assertThatThrownBy(() -> decodeJson(prefix + changed + "}", Contact.class))
        .hasMessageContaining("field /" + name);
  }

  static final class NumberedLine {
    private int position = -1;

    @JsonCreator
    NumberedLine(@JsonProperty("id") String unused) {}

    public int getIndex() {
      return position;
    }
  }

  record NumberedOrder(List<NumberedLine> lines) {
    NumberedOrder {
      for (int index = 0; index < lines.size(); index++) {
        lines.get(index).position = index;
      }
    }
  }

  @Test
  void getterOfAFieldThatTheEnclosingObjectAssignsReplays() throws IOException {
    String prefix = "{\"lines\": [{\"id\": \"a\", \"index\": 0}, {\"id\": \"b\", \"index\": ";

    assertThat(replayJson(prefix + "1}]}", NumberedOrder.class).lines())
        .extracting(NumberedLine::getIndex)
        .containsExactly(0, 1);
    assertThatThrownBy(() -> decodeJson(prefix + "2}]}", NumberedOrder.class))
        .hasMessageContaining("getIndex() has no setter");
  }

  static final class InvoiceLine {
    private List<Fee> invoiceFees;

    @JsonCreator
    InvoiceLine(@JsonProperty("id") String unused) {}

    public List<Fee> getFees() {
      return invoiceFees;
    }
  }

  record SharedFeeInvoice(List<Fee> fees, InvoiceLine line) {
    SharedFeeInvoice {
      line.invoiceFees = fees;
    }
  }

  @Test
  void getterDoesNotChangeACollectionOfTheEnclosingObject() throws IOException {
    String prefix =
        "{\"fees\": [{\"cents\": 7}], \"line\": {\"id\": \"a\", \"fees\": [{\"cents\": ";

    assertThat(replayJson(prefix + "7}]}}", SharedFeeInvoice.class).line().getFees()).hasSize(1);
    assertThatThrownBy(() -> decodeJson(prefix + "8}]}}", SharedFeeInvoice.class))
        .hasMessageContaining("getFees() has no setter");
  }

  interface TimeProvider {
    List<Long> listTimes();
  }

  record PeriodicTimes(long periodMillis) implements TimeProvider {
    @Override
    public List<Long> listTimes() {
      return List.of(System.currentTimeMillis() + periodMillis);
    }
  }

  record StoredTimes(List<Long> times) implements TimeProvider {
    @Override
    public List<Long> listTimes() {
      return List.copyOf(times);
    }
  }

  record DelayedTimes(List<Long> delaysMillis) implements TimeProvider {
    @Override
    public List<Long> listTimes() {
      return delaysMillis.stream().map(delay -> System.currentTimeMillis() + delay).toList();
    }
  }

  static final class PickupSchedule {
    private final TimeProvider backoff = new DelayedTimes(List.of(5L));
    private final TimeProvider recurrence = new PeriodicTimes(5);
    private final TimeProvider store = new StoredTimes(new ArrayList<>());

    @JsonCreator
    PickupSchedule(@JsonProperty("id") String unused) {}

    public List<Long> getNext() {
      return recurrence.listTimes();
    }

    public List<Long> getRetries() {
      return backoff.listTimes();
    }

    public List<Long> getBooked() {
      return store.listTimes();
    }
  }

  @Test
  void elementsFromAnInterfaceReplayButAreRefusedAsNew() throws IOException {
    assertThat(replayJson("{\"id\": \"17\", \"next\": [1, 2]}", PickupSchedule.class).getNext())
        .hasSize(1);
    assertThatThrownBy(() -> decodeJson("{\"id\": \"17\", \"booked\": [1]}", PickupSchedule.class))
        .hasMessageContaining("field /booked");
  }

  @Test
  void elementsFromAClockWithAListFieldAreIgnored() throws IOException {
    assertThat(replayJson("{\"id\": \"17\", \"retries\": [1]}", PickupSchedule.class).getRetries())
        .hasSize(1);
  }

  static final class TimedStore implements TimeProvider {
    private final List<Long> times = new ArrayList<>();

    @Override
    public List<Long> listTimes() {
      return System.currentTimeMillis() > 0 ? List.copyOf(times) : List.of();
    }
  }

  static final class ReminderSchedule {
    private final TimeProvider reminders = new TimedStore();

    @JsonCreator
    ReminderSchedule(@JsonProperty("id") String unused) {}

    public List<Long> getTimes() {
      return reminders.listTimes();
    }
  }

  @Test
  void elementsThatAStoreLosesAreRefusedAlthoughItReadsAClock() {
    assertThatThrownBy(() -> decodeJson("{\"id\": \"17\", \"times\": [1]}", ReminderSchedule.class))
        .hasMessageContaining("times");
  }

  interface NoteFormatter {
    List<String> formatNotes(Inspection inspection);
  }

  static final class Inspection {
    private final transient List<String> notes = new ArrayList<>();
    private final NoteFormatter formatter;
    final String kind = "customs";

    @JsonCreator
    Inspection(@JsonProperty("id") String unused) {
      formatter = inspection -> List.copyOf(inspection.notes);
    }

    public List<String> getMessages() {
      return formatter.formatNotes(this);
    }
  }

  @Test
  void elementsThatAStrategyReadsFromAnExcludedFieldAreIgnored() throws IOException {
    assertThat(
            replayJson("{\"id\": \"17\", \"messages\": [\"a\"]}", Inspection.class).getMessages())
        .isEmpty();
  }

  interface ParcelOrder {
    List<String> sortParcels(SortedShipment shipment);
  }

  static final class SortedShipment {
    private final List<String> storedParcels = new ArrayList<>();
    private final ParcelOrder order;

    @JsonCreator
    SortedShipment(@JsonProperty("id") String unused) {
      order = shipment -> shipment.storedParcels.stream().sorted().toList();
    }

    public List<String> getParcels() {
      return order.sortParcels(this);
    }
  }

  @Test
  void elementsThatAStrategyReadsFromTheObjectAreRefused() {
    assertThatThrownBy(
            () -> decodeJson("{\"id\": \"17\", \"parcels\": [\"a\"]}", SortedShipment.class))
        .hasMessageContaining("field /parcels");
  }

  record BufferedTimes(LongBuffer buffer) implements TimeProvider {
    @Override
    public List<Long> listTimes() {
      return IntStream.range(0, buffer.position()).mapToObj(buffer::get).toList();
    }
  }

  static final class ScanLog {
    private final StringBuilder text = new StringBuilder();
    private final TimeProvider store = new BufferedTimes(LongBuffer.allocate(8));

    @JsonCreator
    ScanLog(@JsonProperty("id") String unused) {}

    public List<String> getLines() {
      return text.toString().lines().toList();
    }

    public List<Long> getTimes() {
      return store.listTimes();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lines", "times"})
  void elementsOfABufferInAFinalFieldAreRefused(String name) throws IOException {
    String prefix = "{\"id\": \"17\", \"" + name + "\": ";

    assertThat(decodeJson(prefix + "[]}", ScanLog.class).getLines()).isEmpty();
    assertThatThrownBy(() -> decodeJson(prefix + "[1]}", ScanLog.class))
        .hasMessageContaining("field /" + name);
  }

  static final class Tariff {
    private long priceInCents = 100;

    @JsonCreator
    Tariff(@JsonProperty("id") String unused) {}

    public long getEuros() {
      return priceInCents / 100;
    }
  }

  @Test
  void valueForAFormulaOfAnUnassignedFieldIsRefused() {
    assertThatThrownBy(() -> decodeJson("{\"id\": \"17\", \"euros\": 42}", Tariff.class))
        .hasMessageContaining("field /euros");
  }

  static Stream<Arguments> listReplayedValues() {
    return Stream.of(
        Arguments.of(Wallet.class, "{\"expiresAt\": 5, \"tier\": 2}", "/tier"),
        Arguments.of(Shipment.class, "{\"id\": \"17\", \"pending\": [5]}", "/pending"),
        Arguments.of(PickupSchedule.class, "{\"id\": \"17\", \"next\": [1, 2]}", "/next"),
        Arguments.of(PickupSchedule.class, "{\"id\": \"17\", \"retries\": [1]}", "/retries"),
        Arguments.of(Inspection.class, "{\"id\": \"17\", \"messages\": [\"a\"]}", "/messages"));
  }

  /** A replay ignores any value of such a getter, so only a new event shows whether it is lost. */
  @ParameterizedTest
  @MethodSource("listReplayedValues")
  void valueThatAReplayIgnoresIsRefusedInANewEventOfAnEarlierRun(
      Class<?> type, String json, String path) {
    assertThatThrownBy(() -> decodeJson(json, type)).hasMessageContaining("field " + path);
  }

  static Stream<Class<?>> listRefusedClasses() {
    return Stream.of(
        LazyOrder.class,
        Payment.class,
        Wallet.class,
        NamedPlan.class,
        Shipment.class,
        Contact.class,
        NumberedLine.class,
        InvoiceLine.class,
        PickupSchedule.class,
        ReminderSchedule.class,
        Inspection.class,
        SortedShipment.class,
        ScanLog.class,
        Tariff.class,
        AnnotatedClassTest.Manifest.class,
        AnnotatedClassTest.Crate.class,
        AnnotatedClassTest.Offers.class,
        AnnotatedClassTest.CreditLine.class,
        AnnotatedClassTest.Subscription.class,
        AnnotatedClassTest.ExpiringQuote.class,
        AnnotatedClassTest.AnnotatedOffers.class,
        AnnotatedClassTest.AliasedOrder.class,
        MappedClassTest.Manifest.class,
        MappedClassTest.CopyingManifest.class);
  }

  @ParameterizedTest
  @MethodSource("listRefusedClasses")
  void newRunRefusesTheClassAlsoIfTheJsonLacksTheProperty(Class<?> type) {
    String json =
        "{\"id\": \"17\", \"user\": \"a\", \"expiresAt\": %s, \"parcels\": [], \"items\": [], \"prices\": [], \"limit\": 1}"
            .formatted(type == Wallet.class ? "5" : "\"1960-01-01T00:00:00Z\"");

    assertThatThrownBy(() -> JacksonCodec.DEFAULT.decode(Json.wrapText(json), type))
        .hasMessageContainingAll(type.getName(), "its getter", "@JsonIgnore");
  }

  @Test
  void handlerCannotCatchTheRefusalAndSkipTheEvent() {
    var key = EventKey.of("tariff", Tariff.class);
    var workflow =
        WorkflowDefinition.of(
            "test",
            Void.class,
            (context, input) -> {
              try {
                return context.waitFor(key).payload();
              } catch (PayloadDecodeException e) {
                return "skipped";
              }
            });
    MailrunClient client = new TestEnvironment().allowTaskFailures().register(workflow).getClient();
    client.start("run", "test", null);

    client.send("run", EventKey.of("tariff", Object.class), Map.of("id", "17"));

    RunInfo run = client.describe("run").orElseThrow();
    assertThat(run.state()).isEqualTo(RunState.PARKED);
    assertThat(run.failure().orElseThrow().message()).contains("getEuros()", "priceInCents");
  }

  static final class AnnotatedTariff {
    private long priceInCents = 100;
    private String eTag = "";

    @JsonCreator
    AnnotatedTariff(@JsonProperty("id") String unused) {}

    @JsonIgnore
    public long getEuros() {
      return priceInCents / 100;
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public long getDollars() {
      return priceInCents / 90;
    }

    public String getETag() {
      return eTag;
    }
  }

  @Test
  void annotatedGetterIsIgnoredAndAFieldOfAnotherCaseIsAssigned() {
    AnnotatedTariff tariff =
        Json.decodeText(
            "{\"id\": \"17\", \"euros\": 4, \"dollars\": 5, \"etag\": \"a\"}",
            AnnotatedTariff.class);

    assertThat(tariff.getETag()).isEqualTo("a");
    assertThat(tariff.getDollars()).isEqualTo(1);
  }

  private static <T> T decodeJson(String json, Class<T> type) throws IOException {
    return Json.decodeInEarlierRun(json, type);
  }

  private static <T> T replayJson(String json, Class<T> type) throws IOException {
    PayloadCodec codec =
        VersionedCodec.applyRules(JacksonCodec.DEFAULT, EarlierRules.SECOND_STRICT);
    return type.cast(codec.decode(Json.wrapText(json), type));
  }
}
