package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.deser.LocalDateTimeDeserializer;
import com.fasterxml.jackson.datatype.jsr310.ser.LocalDateTimeSerializer;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.LongBuffer;
import java.sql.Time;
import java.sql.Timestamp;
import java.text.SimpleDateFormat;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.stream.IntStream;
import javax.xml.datatype.XMLGregorianCalendar;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.DefaultTimeZone;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The checks of the default codec refuse a changed value, and leave any other value as it is. */
final class DecodingCheckTest {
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
    Wallet wallet = decodeJson("{\"expiresAt\": 5, " + property + "}", Wallet.class);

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
    assertThat(decodeJson("{\"id\": \"17\", \"pending\": [5]}", Shipment.class).getPending())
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
  void getterOfAFieldThatTheEnclosingObjectAssignsAcceptsOnlyThatValue() throws IOException {
    String prefix = "{\"lines\": [{\"id\": \"a\", \"index\": 0}, {\"id\": \"b\", \"index\": ";

    assertThat(decodeJson(prefix + "1}]}", NumberedOrder.class).lines())
        .extracting(NumberedLine::getIndex)
        .containsExactly(0, 1);
    assertThatThrownBy(() -> decodeJson(prefix + "2}]}", NumberedOrder.class))
        .hasMessageContaining("/index: the property has no setter");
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
  void deferredCheckDoesNotChangeACollectionOfTheEnclosingObject() throws IOException {
    String prefix =
        "{\"fees\": [{\"cents\": 7}], \"line\": {\"id\": \"a\", \"fees\": [{\"cents\": ";

    assertThat(decodeJson(prefix + "7}]}}", SharedFeeInvoice.class).line().getFees()).hasSize(1);
    assertThatThrownBy(() -> decodeJson(prefix + "8}]}}", SharedFeeInvoice.class))
        .hasMessageContaining("/line/fees: the property has no setter");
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
  void elementsFromAnInterfaceAreIgnoredOnlyIfItsImplementationCannotStoreThem()
      throws IOException {
    assertThat(decodeJson("{\"id\": \"17\", \"next\": [1, 2]}", PickupSchedule.class).getNext())
        .hasSize(1);
    assertThatThrownBy(() -> decodeJson("{\"id\": \"17\", \"booked\": [1]}", PickupSchedule.class))
        .hasMessageContaining("field /booked");
  }

  @Test
  @ExpectedToFail("journal/bugs/new-interface-clock-getter-parks-run.md")
  void elementsFromAClockWithAListFieldAreIgnored() throws IOException {
    assertThat(decodeJson("{\"id\": \"17\", \"retries\": [1]}", PickupSchedule.class).getRetries())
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
            decodeJson("{\"id\": \"17\", \"messages\": [\"a\"]}", Inspection.class).getMessages())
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
        .hasMessageContaining("field /" + name + ": the property has no setter");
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
  @ExpectedToFail("journal/bugs/new-getter-without-setter-loses-input.md")
  void valueForAFormulaOfAnUnassignedFieldIsRefused() {
    assertThatThrownBy(() -> decodeJson("{\"id\": \"17\", \"euros\": 42}", Tariff.class))
        .hasMessageContaining("field /euros");
  }

  record Rates(Map<Date, Integer> centsByDay) {}

  @Test
  void mapperReadsTheNumericDateKeysThatItWrites() throws IOException {
    var codec =
        new JacksonCodec(
            JacksonCodec.createMapperBuilder()
                .enable(SerializationFeature.WRITE_DATE_KEYS_AS_TIMESTAMPS)
                .build());
    var rates = new Rates(Map.of(Date.from(Instant.parse("2027-01-01T00:00:00Z")), 5));

    assertThat(codec.decode(codec.encode(rates, Rates.class), Rates.class)).isEqualTo(rates);
  }

  record Scan(@JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss", timezone = "UTC") Date time) {}

  @Test
  void suffixThatConfirmsTheTimeIsAccepted() throws IOException {
    assertThat(decodeJson("{\"time\": \"2027-01-01 12:00:00 UTC\"}", Scan.class).time().toInstant())
        .isEqualTo(Instant.parse("2027-01-01T12:00:00Z"));
  }

  record Row(@JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss") Timestamp time) {}

  @Test
  void offsetAfterThePatternOfATimestampIsRefused() {
    assertThatThrownBy(() -> decodeJson("{\"time\": \"2027-01-01T12:00:00+05:00\"}", Row.class))
        .hasMessageContaining("field /time");
  }

  record PriceTable(ConcurrentNavigableMap<BigDecimal, Integer> prices) {}

  @Test
  void repeatedKeyOfAConcurrentSortedMapIsRefused() {
    assertThatThrownBy(
            () -> decodeJson("{\"prices\": {\"1.0\": 1, \"1.00\": 2}}", PriceTable.class))
        .hasMessageContaining("field /prices");
  }

  record Reading(
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss") Optional<Timestamp> seconds,
      @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss.SSSX") Optional<Date> millis,
      @JsonFormat(pattern = "HH:mm:ss.SSSSSS") Optional<Timestamp> padded,
      Optional<XMLGregorianCalendar> xml,
      Optional<Map.Entry<Byte, Integer>> entry) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seconds | "2027-01-01 12:00:00.0"    | "2027-01-01 12:00:00.000123"
          millis  | "2027-01-01T12:00:00.005Z" | "2027-01-01T12:00:00.5Z"
          millis  | "2027-01-01T12:00:00.0Z"   | "2027-01-01T12:00:00.000123Z"
          padded  | "12:00:00.000123"          | "12:00:00.12"
          xml     | "2027-01-01T12:00:00.123Z" | "2027-01-01T12:00:00.123456Z"
          entry   | {"100": 1}                 | {"200": 1}
          """)
  void changedTextIsRefusedUnlessRecordedEarlier(String name, String exact, String changed)
      throws IOException {
    verifyRefusal(JacksonCodec.DEFAULT, Reading.class, name, exact, changed);
  }

  record Booking(
      Optional<Date> date,
      Optional<Timestamp> timestamp,
      Optional<Map<Date, Integer>> keys,
      @JsonFormat(timezone = "GMT+05:00") Optional<Calendar> local) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          date      | "2027-01-01T12:00:00Z"      | "2027-01-01T12:00:00+05:00"
          timestamp | "2027-01-01T12:00:00"       | "2027-01-01T12:00:00.5"
          keys      | {"2027-01-01T12:00:00": 1}  | {"2027-01-01T12:00:00+05:00": 1}
          local     | "2027-01-01T12:00:00+05:00" | "2027-01-01T12:00:00Z"
          """)
  void textAfterThePatternOfAMapperIsRefused(String name, String exact, String changed)
      throws IOException {
    verifyRefusal(createCodec("yyyy-MM-dd'T'HH:mm:ss"), Booking.class, name, exact, changed);
  }

  @Test
  void mapperReadsDateKeysOfANumericPattern() throws IOException {
    JacksonCodec codec = createCodec("yyyyMMdd");
    var rates = new Rates(Map.of(Date.from(Instant.parse("2027-01-01T00:00:00Z")), 5));

    assertThat(codec.decode(codec.encode(rates, Rates.class), Rates.class)).isEqualTo(rates);
  }

  record Visit(Date start, Timestamp end, List<LocalDateTime> reminders) {}

  @Test
  void timeIsSentWithThePrecisionOfItsMapper() {
    Instant time = Instant.parse("2027-01-01T15:00:05.123456Z");
    var reminder = LocalDateTime.parse("2027-01-01T15:00:05.123456");
    var visit = new Visit(Date.from(time), Timestamp.from(time), List.of(reminder));

    assertThat(ValueComparison.findTransferDifference(createCodec("yyyy-MM-dd HH:mm:ss"), visit))
        .isNull();
    assertThat(
            ValueComparison.findTransferDifference(
                createCodec("yyyy-MM-dd hh:mm:ss"),
                new Visit(visit.start(), visit.end(), List.of())))
        .contains(".start");
  }

  record Shift(java.sql.Date day, Time start) {}

  @Test
  @DefaultTimeZone("Europe/Berlin")
  void sqlDateAndTimeAreSentWithoutTheirUnusedParts() {
    long millis = Instant.parse("2027-01-01T15:00:05Z").toEpochMilli();
    var shift = new Shift(new java.sql.Date(millis), new Time(millis));

    assertThat(ValueComparison.findTransferDifference(JacksonCodec.DEFAULT, shift)).isNull();
  }

  @Test
  @DefaultTimeZone("America/New_York")
  void sqlDateThatDecodesAsAnotherDayIsNotSent() {
    var shift = new Shift(java.sql.Date.valueOf("2027-01-01"), Time.valueOf("15:00:05"));

    assertThat(ValueComparison.findTransferDifference(JacksonCodec.DEFAULT, shift))
        .contains(".day");
  }

  record ZonedDay(@JsonFormat(timezone = "Europe/Berlin") Date day) {}

  @Test
  void precisionOfAMapperAppliesInTheTimeZoneOfAProperty() {
    var value = new ZonedDay(Date.from(Instant.parse("2027-01-01T15:30:00Z")));

    assertThat(ValueComparison.findTransferDifference(createCodec("yyyy-MM-dd"), value)).isNull();
    assertThat(ValueComparison.findTransferDifference(createCodec("yyyy-MM-dd hh:mm"), value))
        .contains(".day");
  }

  record Pickup(@JsonFormat(pattern = "yyyy-MM-dd hh:mm") Date time) {}

  @Test
  void precisionOfAMapperDoesNotApplyToAPropertyWithAPattern() {
    var pickup = new Pickup(Date.from(Instant.parse("2027-01-01T15:30:00Z")));

    assertThat(ValueComparison.findTransferDifference(createCodec("yyyy-MM-dd"), pickup))
        .contains(".time");
  }

  @Test
  void patternOfAMapperDoesNotApplyToASqlTime() throws IOException {
    assertThat(createCodec("HH:mm").decode(encodeText("\"10:11:00\""), Time.class))
        .isEqualTo(Time.valueOf("10:11:00"));
  }

  private static JacksonCodec createCodec(String pattern) {
    var formatter = DateTimeFormatter.ofPattern(pattern, Locale.ROOT);
    return new JacksonCodec(
        JacksonCodec.createMapperBuilder()
            .defaultDateFormat(new SimpleDateFormat(pattern, Locale.ROOT))
            .defaultTimeZone(TimeZone.getTimeZone("UTC"))
            .addModule(
                new SimpleModule()
                    .addSerializer(new LocalDateTimeSerializer(formatter))
                    .addDeserializer(LocalDateTime.class, new LocalDateTimeDeserializer(formatter)))
            .build());
  }

  private static void verifyRefusal(
      JacksonCodec codec, Class<?> type, String name, String exact, String changed)
      throws IOException {
    EncodedValue exactValue = encodeText("{\"" + name + "\": " + exact + "}");
    EncodedValue changedValue = encodeText("{\"" + name + "\": " + changed + "}");
    PayloadCodec earlierCodec = VersionedCodec.toFirstStrict(codec);

    assertThat(codec.decode(exactValue, type)).isEqualTo(earlierCodec.decode(exactValue, type));
    assertThat(earlierCodec.decode(changedValue, type)).isInstanceOf(type);
    assertThatThrownBy(() -> codec.decode(changedValue, type))
        .hasMessageContaining("field /" + name);
  }

  private static EncodedValue encodeText(String json) {
    return EncodedValue.ofBytes(json.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
  }

  private static <T> T decodeJson(String json, Class<T> type) throws IOException {
    return type.cast(JacksonCodec.DEFAULT.decode(encodeText(json), type));
  }
}
