package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.annotation.OptBoolean;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.google.common.collect.ImmutableSortedSet;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.stream.Stream;
import lombok.EqualsAndHashCode;
import lombok.Setter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jackson's annotations keep their meaning beside the rules that the default codec adds. */
final class AnnotatedClassTest {
  private static final JacksonCodec CODEC = JacksonCodec.DEFAULT;

  static final class Pickup {
    public List<String> parcels = new ArrayList<>();
    public Map<String, Integer> gramsByParcel = new LinkedHashMap<>();
    @JsonIgnore public List<String> notes = new ArrayList<>();

    public List<String> getShippable() {
      return parcels;
    }

    public Collection<Integer> getWeights() {
      return gramsByParcel.values();
    }
  }

  static final class Manifest {
    private List<String> mParcels = new ArrayList<>();
    private final List<String> mNotes = new ArrayList<>();

    public List<String> getParcels() {
      return mParcels;
    }

    public void setParcels(List<String> parcels) {
      mParcels = parcels;
    }

    public List<String> getNotes() {
      return mNotes;
    }

    public List<String> getShippable() {
      return mParcels;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Pallet.class, name = "pallet"))
  abstract static class Load {
    protected @Nullable Integer type = 7;
  }

  static final class Pallet extends Load {}

  static final class Card {
    private final String holder;
    private final String xToken;

    @JsonCreator
    Card(@JsonProperty("holder") String holder, @JsonProperty("xToken") String xToken) {
      this.holder = holder;
      this.xToken = xToken;
    }

    public String getHolder() {
      return holder;
    }

    @JsonIgnore
    public String getXToken() {
      return xToken;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Transfer.class, name = "transfer"))
  abstract static class Method {
    @JsonProperty("scheme")
    public String type = "sepa";
  }

  static final class Transfer extends Method {}

  enum Kind {
    PAYMENT_SUCCEEDED
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Payment.class, name = "payment.succeeded"))
  abstract static class Webhook {
    protected @Nullable Kind type;
  }

  static final class Payment extends Webhook {
    public long cents;

    Payment() {
      type = Kind.PAYMENT_SUCCEEDED;
    }
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static final class Depot {
    public List<Depot> neighbours = new ArrayList<>();
    public int capacity;
  }

  @Test
  void derivedCollectionDoesNotOverwriteItsSource() throws IOException {
    Pickup pickup =
        decodeJson(
            """
            {"parcels": ["a", "b"], "shippable": ["a"], "gramsByParcel": {"a": 5}, "weights": [5]}
            """,
            Pickup.class);

    assertThat(pickup.parcels).containsExactly("a", "b");
    assertThat(pickup.gramsByParcel).containsEntry("a", 5);
  }

  @Test
  void creatorPropertyWithAnIgnoredGetterIsNotWritten() throws IOException {
    EncodedValue encoded = CODEC.encode(new Card("h", "secret"), Card.class);

    assertThat(CODEC.decode(encoded, Map.class)).isEqualTo(Map.of("holder", "h"));
  }

  @Test
  void typeIdDoesNotReachARenamedField() throws IOException {
    EncodedValue encoded = CODEC.encode(new Transfer(), Method.class);

    assertThat(((Method) CODEC.decodeRecorded(encoded, Method.class)).type).isEqualTo("sepa");
  }

  @Test
  void typeIdDoesNotReachAnEnumWithOtherConstants() throws IOException {
    Webhook webhook = decodeJson("{\"type\": \"payment.succeeded\", \"cents\": 5}", Webhook.class);

    assertThat(webhook.type).isEqualTo(Kind.PAYMENT_SUCCEEDED);
  }

  /** A comparison of every simple path would take hours. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void completeObjectGraphIsComparedOncePerObject() throws IOException {
    List<Depot> depots = Stream.generate(Depot::new).limit(16).toList();
    depots.forEach(depot -> depot.neighbours.addAll(depots));
    Depot root = depots.getFirst();
    Object copy = CODEC.decode(CODEC.encode(root, Depot.class), Depot.class);
    assertThat(ValueComparison.findDifference(CODEC, root, copy)).isNull();

    depots.getLast().capacity++;
    assertThat(ValueComparison.findDifference(CODEC, root, copy)).contains(".capacity");
  }

  @Test
  void derivedCollectionBesideAnUnmappedFieldDoesNotOverwriteItsSource() throws IOException {
    String json = "{\"parcels\": [\"a\", \"b\"], \"shippable\": [\"a\"], \"notes\": []}";

    assertThat(replayJson(json, Manifest.class).getParcels()).containsExactly("a", "b");
  }

  @Test
  void typeIdDoesNotReachANumericField() throws IOException {
    assertThat(decodeJson("{\"type\": \"pallet\"}", Load.class).type).isEqualTo(7);
  }

  static final class Crate {
    private List<String> mItems = new ArrayList<>();
    private final List<String> mSeals = new ArrayList<>();

    public List<String> getItems() {
      return mItems;
    }

    public void setItems(List<String> items) {
      mItems = items;
    }

    public List<String> getPacked() {
      return mItems;
    }

    public List<String> getSeals() {
      return mSeals;
    }

    public List<String> getIntact() {
      return mSeals;
    }
  }

  @Test
  void secondGetterOfACollectionDoesNotOverwriteIt() throws IOException {
    String json = "{\"items\": [\"a\"], \"packed\": [], \"seals\": [\"b\"], \"intact\": [%s]}";
    Crate crate = replayJson(json.formatted("\"b\""), Crate.class);

    assertThat(crate.getItems()).containsExactly("a");
    assertThat(crate.getSeals()).containsExactly("b");
    assertThatThrownBy(
            () -> Json.decodeInEarlierRun(json.replace("[]", "[\"a\"]").formatted(""), Crate.class))
        .hasMessageContaining("field /intact");
  }

  static class Offers {
    private List<Integer> priceList = List.of();
    private int mLimit;

    public List<Integer> getPrices() {
      return new ArrayList<>(priceList);
    }

    public void setPrices(List<Integer> prices) {
      priceList = prices;
    }

    public int getLimit() {
      return mLimit;
    }

    public void setLimit(int limit) {
      mLimit = limit;
    }

    public List<Integer> getAffordable() {
      return priceList.stream().filter(price -> price <= mLimit).toList();
    }
  }

  static final class AnnotatedOffers extends Offers {
    private final List<String> noteList = new ArrayList<>();

    public List<String> getNotes() {
      return new ArrayList<>(noteList);
    }
  }

  @Test
  void collectionIsDerivedIfSettersAssignEveryField() throws IOException {
    String json = "{\"prices\": [900, 2000], \"limit\": 1000, \"affordable\": []}";

    assertThat(replayJson(json, Offers.class).getAffordable()).containsExactly(900);
  }

  @Test
  void setterAccountsForOnlyOneOfTwoEqualFields() {
    String json = "{\"prices\": [], \"limit\": 0, \"affordable\": [], \"notes\": [\"a\"]}";

    assertThatThrownBy(() -> Json.decodeInEarlierRun(json, AnnotatedOffers.class))
        .hasMessageContaining("field /notes");
  }

  static final class AliasedOrder {
    public @Nullable String postalCode;
    public @Nullable List<String> labels;
    private @Nullable List<String> itemList;

    public @Nullable String getZip() {
      return postalCode;
    }

    public void setZip(@Nullable String zip) {
      postalCode = zip;
    }

    public @Nullable List<String> getTags() {
      return labels;
    }

    public void setTags(@Nullable List<String> tags) {
      labels = tags;
    }

    public List<String> getItems() {
      return itemList == null ? List.of() : List.copyOf(itemList);
    }
  }

  @Test
  void delegatingPropertyAccountsForNoFieldThatIsAlsoNull() {
    String json =
        "{\"postalCode\": null, \"labels\": null, \"zip\": null, \"tags\": null, \"items\": [\"a\"]}";

    assertThatThrownBy(() -> Json.decodeInEarlierRun(json, AliasedOrder.class))
        .hasMessageContaining("field /items");
  }

  record Quote(@Nullable JsonNode details) {}

  @Test
  void numbersOfATreeAreComparedByValue() throws IOException {
    var quote = new Quote(new ObjectMapper().readTree("{\"totals\": [12345678.9, 0.0005]}"));
    Object copy = CODEC.decode(CODEC.encode(quote, Quote.class), Quote.class);
    Quote other = decodeJson("{\"details\": {\"totals\": [12345678.9, 0.0006]}}", Quote.class);

    assertThat(ValueComparison.findDifference(CODEC, quote, copy)).isNull();
    assertThat(ValueComparison.findDifference(CODEC, quote, other)).contains(".details");
  }

  @Test
  void nullTreeCanBeSent() {
    assertThat(ValueComparison.findTransferDifference(CODEC, new Quote(null))).isNull();
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Voucher.class, name = "voucher"),
    @JsonSubTypes.Type(value = Cash.class, name = "cash")
  })
  sealed interface Tender {}

  record Voucher(String type, long cents) implements Tender {}

  record Cash(long cents) implements Tender {}

  @Test
  void typeIdReachesTheFieldOfOneSubtype() throws IOException {
    for (Tender tender : List.of(new Voucher("voucher", 5), new Cash(5))) {
      assertThat(CODEC.decodeRecorded(CODEC.encode(tender, Tender.class), Tender.class))
          .isEqualTo(tender);
    }
  }

  static final class Notification {
    private Map<String, Object> extra = new LinkedHashMap<>();

    @JsonAnyGetter
    public Map<String, Object> getExtra() {
      return extra;
    }

    @JsonAnySetter
    public void putExtra(String name, Object value) {
      extra.put(name, value);
    }

    public void setExtra(Map<String, Object> extra) {
      this.extra = extra;
    }
  }

  @Test
  void mapOfAnAnyGetterIsNotRequired() throws IOException {
    assertThat(decodeJson("{\"a\": 1}", Notification.class).extra).isEqualTo(Map.of("a", 1));
  }

  record Receipt(
      @JsonProperty("created_at") @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss")
          LocalDateTime createdAt,
      @JsonFormat(pattern = "yyyyMMddHHmm", timezone = "UTC") List<Instant> printTimes,
      @JsonFormat(pattern = "yyyy-MM-dd") Date dueDate) {}

  @Test
  void timeIsSentWithThePrecisionOfItsPattern() {
    Instant time = Instant.parse("2026-01-01T12:00:05.123Z");
    var receipt =
        new Receipt(LocalDateTime.parse("2026-01-01T12:00:05.123"), List.of(time), Date.from(time));

    assertThat(ValueComparison.findTransferDifference(CODEC, receipt)).isNull();
  }

  record WeekYearDate(@JsonFormat(pattern = "YYYY-MM-dd") Date date) {}

  @Test
  void timeThatItsPatternParsesAsAnotherIsNotSent() {
    var value = new WeekYearDate(Date.from(Instant.parse("2026-06-15T00:00:00Z")));

    assertThat(ValueComparison.findTransferDifference(CODEC, value)).contains(".date");
  }

  record Scan(Timestamp time) {}

  @Test
  void timestampKeepsItsNanoseconds() throws IOException {
    for (String time :
        List.of("2026-01-01T00:00:00.1234Z", "1960-01-01T00:00:00.000456789+01:00")) {
      var expected = new Scan(Timestamp.from(Instant.parse(time)));

      assertThat(decodeJson("{\"time\": \"" + time + "\"}", Scan.class)).isEqualTo(expected);
      EncodedValue json = CODEC.encode(expected, Scan.class);
      assertThat(CODEC.decode(json, Scan.class)).isEqualTo(expected);
      assertThat(
              VersionedCodec.applyRules(CODEC, EarlierRules.FIRST_STRICT).decode(json, Scan.class))
          .isEqualTo(new Scan(new Timestamp(expected.time().getTime())));
    }
  }

  @Test
  void dateRefusesMicroseconds() {
    assertThatThrownBy(() -> decodeJson("\"2026-01-01T00:00:00.123456Z\"", Date.class))
        .isInstanceOf(IOException.class);
  }

  record Visit(
      Optional<Date> date,
      Optional<Calendar> calendar,
      Optional<Map<Date, Integer>> counts,
      @JsonFormat(lenient = OptBoolean.TRUE) Optional<Date> lenientDate) {}

  @Test
  void dateFieldsDropNoDigitsUnlessLenientOrRecordedEarlier() throws IOException {
    Map<String, String> valuesByName =
        Map.of("date", "%s", "calendar", "%s", "counts", "{%s: 1}", "lenientDate", "%s");
    for (String name : valuesByName.keySet()) {
      String template = "{\"" + name + "\": " + valuesByName.get(name) + "}";
      Visit truncated =
          decodeJson(template.formatted("\"2026-01-01T00:00:00.123000Z\""), Visit.class);
      String json = template.formatted("\"2026-01-01T00:00:00.123001Z\"");
      var payload = EncodedValue.ofBytes(json.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);

      assertThat(
              VersionedCodec.applyRules(CODEC, EarlierRules.FIRST_STRICT)
                  .decode(payload, Visit.class))
          .isEqualTo(truncated);
      if (name.equals("lenientDate")) {
        assertThat(decodeJson(json, Visit.class)).isEqualTo(truncated);
      } else {
        assertThatThrownBy(() -> decodeJson(json, Visit.class)).hasMessageContaining("/" + name);
      }
    }
  }

  record Appointment(
      @JsonFormat(
              shape = JsonFormat.Shape.NUMBER,
              without = {
                JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS,
                JsonFormat.Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS
              })
          Instant bookedAt,
      @JsonFormat(pattern = "yyyy-MM-dd hh:mm") Date startsAt) {}

  @Test
  void formatMayDropOnlyUnitsBelowItsSmallest() {
    Instant morning = Instant.parse("2026-01-01T09:00:05.123456Z");
    Instant evening = Instant.parse("2026-01-01T21:00:05.123456Z");

    assertThat(
            ValueComparison.findTransferDifference(
                CODEC, new Appointment(morning, Date.from(morning))))
        .isNull();
    assertThat(
            ValueComparison.findTransferDifference(
                CODEC, new Appointment(evening, Date.from(evening))))
        .contains(".startsAt");
  }

  static final class PriceSerializer extends JsonSerializer<BigDecimal> {
    @Override
    public void serialize(BigDecimal price, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeString(price.setScale(2).toString());
    }
  }

  static final class CentsSerializer extends JsonSerializer<Long> {
    @Override
    public void serialize(Long euros, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeNumber(100 * euros);
    }
  }

  static final class Statement {
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<String> warnings;

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public Optional<String> password;

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String link;

    @JsonSerialize(using = PriceSerializer.class)
    public BigDecimal price = BigDecimal.TEN;

    @JsonSerialize(using = CentsSerializer.class)
    public long fee;

    public Optional<String> note;
    public Map<String, Object> attributes = Map.of("note", Optional.empty());
    public Calendar createdAt = Calendar.getInstance(TimeZone.getTimeZone("Etc/UTC"));
  }

  @Test
  void whatAnAnnotationOmitsOrConvertsIsSent() {
    var statement = new Statement();
    statement.warnings = List.of();
    statement.password = Optional.of("secret");
    statement.link = "/statements/1";
    assertThat(EncodedValue.of(statement).decode(Statement.class).price).isEqualTo("10.00");
    assertThat(ValueComparison.findTransferDifference(CODEC, statement)).isNull();

    statement.createdAt.setTimeZone(TimeZone.getTimeZone("Europe/Berlin"));
    assertThat(ValueComparison.findTransferDifference(CODEC, statement)).contains(".createdAt");
    statement.fee = 1;
    assertThat(ValueComparison.findTransferDifference(CODEC, statement)).contains(".fee");
  }

  static class Notice {
    public String source = "shop";
  }

  static final class RefundNotice extends Notice {
    public long cents = 5;
  }

  record NoticeBatch<T extends Notice>(List<T> notices, Notice summary) {}

  @Test
  void boundOfATypeVariableIsNotTheTypeOfTheReader() {
    var refund = new RefundNotice();

    assertThat(
            ValueComparison.findTransferDifference(
                CODEC, new NoticeBatch<>(List.of(refund), new Notice())))
        .isNull();
    assertThat(ValueComparison.findTransferDifference(CODEC, new NoticeBatch<>(List.of(), refund)))
        .contains(".summary");
  }

  @EqualsAndHashCode
  static final class Confirmation {
    @Setter private List<String> warnings;

    public List<String> getWarnings() {
      return warnings == null ? List.of() : warnings;
    }
  }

  @Test
  void defaultOfAGetterIsNoChange() {
    var value = new Confirmation();
    Confirmation copy = EncodedValue.of(value).decode(Confirmation.class);

    assertThat(ValueComparison.findDifference(CODEC, value, copy)).isNull();
    assertThat(ValueComparison.findTransferDifference(CODEC, value)).isNull();
  }

  static final class MergedOrder {
    public long cents;
    @JsonMerge public RefundNotice notice = new RefundNotice();
  }

  @Test
  void mergedPropertyKeepsItsDefaultsAndAssignsNoOtherField() throws IOException {
    RefundNotice notice =
        decodeJson("{\"cents\": 1, \"notice\": {\"source\": \"app\"}}", MergedOrder.class).notice;

    assertThat(notice.source + notice.cents).isEqualTo("app5");
    assertThatThrownBy(() -> decodeJson("{\"notice\": {\"source\": \"app\"}}", MergedOrder.class))
        .hasMessageContaining("field /cents");
  }

  static final class CreditLine {
    private final String id;
    private long amountInCents;
    private final Map<String, Integer> limitMap = new LinkedHashMap<>(Map.of("max", 10));

    @JsonCreator
    CreditLine(@JsonProperty("id") String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public long getCents() {
      return amountInCents;
    }

    public long getAgeNanos() {
      return System.nanoTime();
    }

    public Map<String, Integer> getLimits() {
      return Map.copyOf(limitMap);
    }
  }

  @Test
  void valueThatAGetterWithoutASetterWouldLoseIsRefused() throws IOException {
    String template = "{\"id\": \"17\", \"cents\": %d, \"limits\": {\"max\": %d}}";

    assertThat(Json.decodeInEarlierRun(template.formatted(0, 10), CreditLine.class).getId())
        .isEqualTo("17");
    assertThatThrownBy(
            () -> Json.decodeInEarlierRun(template.formatted(4200, 10), CreditLine.class))
        .hasMessageContaining("field /cents");
    assertThatThrownBy(() -> Json.decodeInEarlierRun(template.formatted(0, 99), CreditLine.class))
        .hasMessageContaining("field /limits");
  }

  static final class Subscription {
    private long priceInCents = 100;

    @JsonCreator
    Subscription(@JsonProperty("id") String unused) {}

    public long getCents() {
      return priceInCents;
    }
  }

  @Test
  void valueForAGetterWithAnInitialValueIsRefused() {
    assertThatThrownBy(
            () -> Json.decodeInEarlierRun("{\"id\": \"17\", \"cents\": 4200}", Subscription.class))
        .hasMessageContaining("field /cents");
  }

  @Test
  void missingMergedPropertyIsRefusedButNullIsNot() throws IOException {
    assertThatThrownBy(() -> decodeJson("{\"cents\": 1}", MergedOrder.class))
        .hasMessageContaining("field /notice");
    assertThat(decodeJson("{\"cents\": 1, \"notice\": null}", MergedOrder.class).notice).isNull();
  }

  static final class ExpiringQuote {
    private final Instant expiresAt;
    private final boolean isUnlimited;

    @JsonCreator
    ExpiringQuote(@JsonProperty("expiresAt") Instant expiresAt) {
      this.expiresAt = expiresAt;
      this.isUnlimited = expiresAt.equals(Instant.MAX);
    }

    public boolean isValid() {
      return Instant.now().isBefore(expiresAt);
    }

    public List<String> getLabels() {
      return List.of(isValid() ? "valid" : "expired");
    }
  }

  @Test
  void getterThatReadsNoUnassignedFieldIsDerived() throws IOException {
    String json =
        "{\"expiresAt\": \"1960-01-01T00:00:00Z\", \"valid\": true, \"labels\": [\"valid\"]}";

    assertThat(replayJson(json, ExpiringQuote.class).isUnlimited).isFalse();
  }

  record DatedRow(Date created, List<Date> updates) {}

  @Test
  void timestampInADatePropertyIsWrittenAsADate() throws IOException {
    Instant time = Instant.parse("2026-01-01T00:00:00.123456Z");
    var row = new DatedRow(Timestamp.from(time), List.of(Timestamp.from(time)));

    assertThat(CODEC.decode(CODEC.encode(row, DatedRow.class), DatedRow.class))
        .isEqualTo(new DatedRow(Date.from(time), List.of(Date.from(time))));
  }

  @Test
  void guavasNaturalOrderEqualsThatOfTheJdk() {
    var copy = new TreeSet<>(List.of("a"));

    assertThat(ValueComparison.findDifference(CODEC, ImmutableSortedSet.of("a"), copy)).isNull();
    assertThat(
            ValueComparison.findDifference(CODEC, ImmutableSortedSet.of("a").descendingSet(), copy))
        .contains("comparator");
  }

  record NumericTimes(
      @JsonFormat(
              shape = JsonFormat.Shape.NUMBER_INT,
              without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          Instant instant,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Timestamp timestamp,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER_INT, pattern = "SECONDS") Duration duration) {}

  @Test
  void timeIsSentWithThePrecisionOfItsNumericFormat() {
    Instant time = Instant.parse("2026-01-01T00:00:00.123456Z");
    var times = new NumericTimes(time, Timestamp.from(time), Duration.ofMillis(1500));

    assertThat(ValueComparison.findTransferDifference(CODEC, times)).isNull();
  }

  record Timetable(
      Optional<Map<Integer, Map<Integer, Integer>>> lines,
      Optional<Map<Byte, Integer>> levels,
      Optional<Map<Double, Integer>> weights,
      Optional<SortedMap<BigDecimal, Integer>> prices,
      Optional<Map<Date, Integer>> days,
      @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss") Optional<Date> opening,
      Optional<TimeZone> zone) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lines   | {"1": {"1": 5}, "02": {"1": 7}} | {"1": {}, "01": {}}
          levels  | {"-128": 1}                     | {"200": 1}
          weights | {"0.1": 1}                      | {"9007199254740993": 1}
          prices  | {"1.0": 1, "1.01": 2}           | {"1.0": 1, "1.00": 2}
          days    | {"2027-01-01": 1}               | {"20270101": 1}
          opening | "2027-01-01T12:00:00.000Z"      | "2027-01-01T12:00:00+05:00"
          zone    | "GMT"                           | "+05:00"
          """)
  void changedKeyOrTimeIsRefusedUnlessRecordedEarlier(String name, String exact, String changed)
      throws IOException {
    String exactJson = "{\"" + name + "\": " + exact + "}";
    String changedJson = "{\"" + name + "\": " + changed + "}";
    var payload = EncodedValue.ofBytes(changedJson.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
    Timetable empty = decodeJson("{}", Timetable.class);

    assertThat(decodeJson(exactJson, Timetable.class)).isNotEqualTo(empty);
    assertThat(
            VersionedCodec.applyRules(CODEC, EarlierRules.FIRST_STRICT)
                .decode(payload, Timetable.class))
        .isNotEqualTo(empty);
    assertThatThrownBy(() -> decodeJson(changedJson, Timetable.class))
        .hasMessageContaining("field /" + name);
  }

  private static <T> T decodeJson(String json, Class<T> type) throws IOException {
    var value = EncodedValue.ofBytes(json.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
    return type.cast(CODEC.decode(value, type));
  }

  private static <T> T replayJson(String json, Class<T> type) throws IOException {
    return type.cast(
        VersionedCodec.applyRules(CODEC, EarlierRules.SECOND_STRICT)
            .decode(Json.wrapText(json), type));
  }
}
