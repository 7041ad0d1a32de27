package dev.mailrun.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The check for changed values skips caches and the fields that annotations omit, but no others.
 */
final class OmittedFieldTest {
  static class Entity {
    public String id = "17";

    @Override
    public boolean equals(Object other) {
      return other instanceof Entity entity && id.equals(entity.id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  static final class Customer extends Entity {
    @JsonProperty("card")
    public @Nullable String cardNumber;
  }

  record Order(@JsonIgnoreProperties("card") Customer customer) {}

  record Mailing(@JsonIncludeProperties("id") List<Customer> customers) {}

  @JsonIncludeProperties("id")
  static final class Account extends Entity {
    @Nullable String password;
  }

  @JsonIgnoreType
  static final class Session {}

  static final class Request extends Entity {
    @Nullable Session session;
  }

  static final class Shipment {
    @JsonManagedReference public List<Parcel> parcels = new ArrayList<>();
  }

  static final class Parcel extends Entity {
    @JsonBackReference public @Nullable Shipment shipment;
  }

  static List<Object> listEntities() {
    var customer = new Customer();
    customer.cardNumber = "4111";
    var account = new Account();
    account.password = "secret";
    var request = new Request();
    request.session = new Session();
    var parcel = new Parcel();
    parcel.shipment = new Shipment();
    parcel.shipment.parcels.add(parcel);
    return List.of(new Order(customer), new Mailing(List.of(customer)), account, request, parcel);
  }

  @ParameterizedTest
  @MethodSource("listEntities")
  void valueThatEqualsItsCopyIsSentAndRecorded(Object value) throws IOException {
    assertThat(findTransferDifference(value)).isNull();
    assertThat(findRecordedDifference(value)).isNull();
  }

  record Card(String id, @Nullable String number) {}

  record Wallet(
      @JsonIgnoreProperties("number") Set<Card> cards,
      @JsonIgnoreProperties("number") Optional<Card> preferred) {}

  record Payment(@JsonIgnoreProperties("number") Card card) {}

  @Test
  void valueThatDiffersFromItsCopyIsSentButNotRecorded() throws IOException {
    var card = new Card("a", "4111");
    var wallet = new Wallet(Set.of(card, new Card("b", "5500")), Optional.of(card));

    assertThat(findTransferDifference(wallet)).isNull();
    assertThat(findRecordedDifference(new Payment(card))).contains(".card.number");
  }

  record Pickup(@Nullable String note, @JsonFormat(pattern = "yyyy-MM-dd hh:mm") Date time) {}

  record Route(@JsonIgnoreProperties("note") Pickup pickup) {}

  @Test
  void changeBesideAnOmittedFieldIsFound() {
    var pickup = new Pickup("fragile", Date.from(Instant.parse("2027-01-01T15:30:00Z")));

    assertThat(findTransferDifference(new Route(pickup))).contains(".pickup.time");
  }

  record Tour(@JsonIgnoreProperties("draft") Map<String, Pickup> pickups) {}

  @Test
  void changeBesideAnOmittedEntryIsFoundInAnEarlierRun() {
    var morning = new Pickup(null, Date.from(Instant.parse("2027-01-01T03:30:00Z")));
    var afternoon = new Pickup(null, Date.from(Instant.parse("2027-01-01T15:30:00Z")));
    PayloadCodec codec = Json.createCodecOfEarlierRun();

    assertThat(
            ValueComparison.findTransferDifference(
                codec, new Tour(Map.of("draft", morning, "depot", morning))))
        .isNull();
    assertThat(
            ValueComparison.findTransferDifference(
                codec, new Tour(Map.of("draft", morning, "depot", afternoon))))
        .contains(".pickups[].time");
  }

  record Week(@JsonIgnoreProperties("SUNDAY") Map<DayOfWeek, String> hours) {}

  record Floors(@JsonIncludeProperties("1") Map<Integer, String> names) {}

  record Weeks(@JsonIgnoreProperties("draft") List<Map<String, String>> hours) {}

  @JsonIgnoreProperties("draft")
  static final class Notes extends LinkedHashMap<String, String> {}

  static List<Object> listFilteredMaps() {
    return List.of(
        new Week(Map.of(DayOfWeek.SUNDAY, "closed")),
        new Floors(Map.of(1, "lobby")),
        new Weeks(List.of()),
        new Notes());
  }

  @ParameterizedTest
  @MethodSource("listFilteredMaps")
  void annotationThatOmitsEntriesOfAMapIsRefused(Object value) {
    assertThatThrownBy(() -> EncodedValue.of(value))
        .hasMessageContaining("Properties omits entries of the map");
    assertThatThrownBy(() -> Json.decodeText("{}", value.getClass()))
        .hasMessageContaining("Properties omits entries of the map");
  }

  static final class Label {
    public String text = "fragile";
    private int hash;
    private boolean isHashComputed;

    @Override
    public boolean equals(Object other) {
      return other instanceof Label label && text.equals(label.text);
    }

    @Override
    public int hashCode() {
      if (!isHashComputed) {
        hash = text.hashCode();
        isHashComputed = true;
      }
      return hash;
    }
  }

  @Test
  void hashCodeThatTheCheckItselfCachesIsNoChange() throws IOException {
    assertThat(findTransferDifference(new Label())).isNull();
    assertThat(findRecordedDifference(new Label())).isNull();
  }

  private static @Nullable String findTransferDifference(Object value) {
    return ValueComparison.findTransferDifference(JacksonCodec.DEFAULT, value);
  }

  private static @Nullable String findRecordedDifference(Object value) throws IOException {
    JacksonCodec codec = JacksonCodec.DEFAULT;
    Object copy = codec.decodeRecorded(codec.encode(value, value.getClass()), value.getClass());
    return ValueComparison.findDifference(codec, value, copy);
  }
}
