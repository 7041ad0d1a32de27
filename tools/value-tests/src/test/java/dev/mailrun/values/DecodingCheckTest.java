package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.deser.LocalDateTimeDeserializer;
import com.fasterxml.jackson.datatype.jsr310.ser.LocalDateTimeSerializer;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Time;
import java.sql.Timestamp;
import java.text.SimpleDateFormat;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentNavigableMap;
import javax.xml.datatype.XMLGregorianCalendar;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.DefaultTimeZone;

/** The checks of the default codec refuse a changed value, and leave any other value as it is. */
final class DecodingCheckTest {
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
    PayloadCodec earlierCodec = VersionedCodec.applyRules(codec, EarlierRules.FIRST_STRICT);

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
