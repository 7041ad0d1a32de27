package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import org.junit.jupiter.api.Test;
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
  @ExpectedToFail("journal/bug-new-timestamp-pattern-ignores-offset.md")
  void offsetAfterThePatternOfATimestampIsRefused() {
    assertThatThrownBy(() -> decodeJson("{\"time\": \"2027-01-01T12:00:00+05:00\"}", Row.class))
        .hasMessageContaining("field /time");
  }

  record PriceTable(ConcurrentNavigableMap<BigDecimal, Integer> prices) {}

  @Test
  @ExpectedToFail("journal/bug-new-unchecked-types-change-values.md")
  void repeatedKeyOfAConcurrentSortedMapIsRefused() {
    assertThatThrownBy(
            () -> decodeJson("{\"prices\": {\"1.0\": 1, \"1.00\": 2}}", PriceTable.class))
        .hasMessageContaining("field /prices");
  }

  private static <T> T decodeJson(String json, Class<T> type) throws IOException {
    var value = EncodedValue.ofBytes(json.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
    return type.cast(JacksonCodec.DEFAULT.decode(value, type));
  }
}
