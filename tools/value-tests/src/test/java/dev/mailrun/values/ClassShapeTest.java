package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import dev.mailrun.testing.ExpectedToFail;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import lombok.Getter;
import lombok.Value;
import org.junit.jupiter.api.Test;
import org.openapitools.jackson.nullable.JsonNullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * Classes whose constructors, keys or property names do not correspond to their JSON one to one.
 */
final class ClassShapeTest {
  @Test
  void fieldThatIsComputedFromAParameterOfItsNameGetsTheSentValue() {
    assertThat(Json.decodeText("{\"price\":500}", ScaledPrice.class).getPrice()).isEqualTo(500);
    assertThat(Json.decodeText("{\"balance\":500}", ScaledBalance.class).getBalance())
        .isEqualTo(500);
    assertThat(Json.decodeText(Json.encodeText(new Invoice("7")), Invoice.class).getId())
        .isEqualTo("invoice-7");
  }

  @Test
  void lazyPropertyIsNotComputedFromAParameterThatDiffersFromItsField() {
    assertThatThrownBy(() -> Json.decodeText("{\"price\":500}", LazyScaledPrice.class))
        .hasMessageContaining("lazy")
        .hasMessageContaining("price");
  }

  @Test
  void constructorConvertsAnArgumentThatItsFieldCannotHold() {
    Lengths lengths = Json.decodeText("{\"items\":[\"abc\"],\"note\":null}", Lengths.class);

    assertThat(lengths.getItems()).containsExactly(3);
    assertThat(lengths.getNote()).isEqualTo("none");
  }

  @Test
  void initBlockOfADataClassMayAssignAProperty() {
    assertThat(Json.decodeText("{\"email\":\"A@example.org\"}", Subscriber.class).getEmail())
        .isEqualTo("a@example.org");
  }

  @Test
  void nullableValueClassOfAPrimitiveMayBeNull() {
    String json = "{\"total\":null,\"items\":[5,null]}";

    assertThat(Json.encodeText(Json.decodeText(json, Discounts.class))).isEqualTo(json);
  }

  @Test
  void otherValueClassOfAPrimitiveRefusesNull() {
    assertThatThrownBy(() -> Json.decodeText("{\"cents\":null}", Balance.class))
        .hasMessageContaining("field /cents");
  }

  record Currency(@JsonValue String code) {
    @JsonCreator
    static Currency parseCode(String code) {
      return new Currency(code.toUpperCase(Locale.ROOT));
    }
  }

  record Totals(Map<Currency, Long> cents) {}

  @Test
  void keyOfAnApplicationClassIsNotRepeatedInAnotherForm() {
    assertThatThrownBy(() -> Json.decodeText("{\"cents\":{\"EUR\":1,\"eur\":2}}", Totals.class))
        .hasMessageContainingAll("field /cents", "equals an earlier key");
    assertThatThrownBy(
            () -> Json.decodeText("{\"names\":{\"1\":\"a\",\"01\":\"b\"}}", CentsByTier.class))
        .hasMessageContainingAll("field /names", "equals an earlier key");
  }

  @Test
  void kotlinPropertyMayHaveTheBeanNameOfAnother() {
    String json = "{\"isRefunded\":true,\"refunded\":950}";

    assertThat(Json.decodeText(json, Refund.class)).isEqualTo(new Refund(true, 950));
    assertThat(Json.encodeText(new Refund(true, 950))).isEqualTo(json);
  }

  record Address(Optional<String> city, Optional<BigDecimal> latitude) {}

  record Attendance(String value, boolean present) {}

  record Update(JsonNullable<Attendance> attendance) {}

  private static String encodeAsRelease3(Object value) throws IOException {
    PayloadCodec codec =
        VersionedCodec.applyRules(JacksonCodec.DEFAULT, EarlierRules.SECOND_STRICT);
    return new String(codec.encode(value, value.getClass()).getBytes(), UTF_8);
  }

  record Patch(
      JsonNullable<Address> address, JsonNullable<String> note, JsonNullable<Long> cents) {}

  @Test
  void jsonNullableFromAClientOfRelease3KeepsItsContent() throws IOException {
    var address =
        new Address(Optional.of("Bern"), Optional.of(new BigDecimal("46.9480000000000000010")));
    var patch =
        new Patch(JsonNullable.of(address), JsonNullable.of(null), JsonNullable.undefined());

    assertThat(Json.decodeText(encodeAsRelease3(patch), Patch.class)).isEqualTo(patch);
    assertThat(Json.decodeText(Json.encodeText(patch), Patch.class)).isEqualTo(patch);
  }

  @Test
  void contentOfAJsonNullableMayHaveTheKeysOfRelease3() {
    String json = "{\"attendance\":{\"value\":\"a\",\"present\":false}}";

    assertThat(Json.decodeText(json, Update.class).attendance().get())
        .isEqualTo(new Attendance("a", false));
  }

  record Metadata(JsonNullable<Map<String, Object>> entries) {}

  record Extension(JsonNullable<Object> content) {}

  @Test
  void ambiguousJsonNullableFromAClientOfRelease3IsRefused() throws IOException {
    Map<Object, String> fieldsByValue =
        Map.of(
            new Metadata(JsonNullable.of(Map.of("channel", "app"))), "field /entries",
            new Metadata(JsonNullable.undefined()), "field /entries",
            new Extension(JsonNullable.of(5)), "field /content",
            new Update(JsonNullable.undefined()), "field /attendance");

    for (Map.Entry<Object, String> entry : fieldsByValue.entrySet()) {
      String json = encodeAsRelease3(entry.getKey());
      assertThatThrownBy(() -> Json.decodeText(json, entry.getKey().getClass()))
          .isInstanceOf(PayloadDecodeException.class)
          .hasMessageContainingAll(entry.getValue(), "ambiguous");
    }
  }

  @Test
  void jsonNullableMapKeepsEntriesThatRelease3CannotHaveWritten() {
    for (Map<String, Object> entries :
        List.<Map<String, Object>>of(
            Map.of("value", 5, "present", true),
            Map.of("ratio", 0.1, "exact", new BigDecimal("46.9480000000000000011")))) {
      var metadata = new Metadata(JsonNullable.of(entries));

      assertThat(Json.decodeText(Json.encodeText(metadata), Metadata.class)).isEqualTo(metadata);
    }
  }

  @Test
  void declaredNameIsNotOverriddenByTheJavaName() {
    String json = "{\"charge_id\":\"a\",\"chargeId\":\"b\",\"card_brand\":\"dinersClub\"}";
    String beanJson = "{\"firstName\":\"a\",\"unknown\":{\"items\":[]},\"first-name\":\"b\"}";

    assertThatThrownBy(() -> Json.decodeText(json, Jackson3Samples.Charge.class))
        .isInstanceOf(PayloadDecodeException.class)
        .hasMessageContainingAll("field /charge_id", "chargeId");
    assertThatThrownBy(() -> Json.decodeText(beanJson, Jackson3Samples.Contact.class))
        .hasMessageContainingAll("field /first-name", "firstName");
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Order(Map<String, String> labels, String orderId) {}

  @Test
  void keyOfANestedObjectIsNoAlias() {
    String json = "{\"labels\":{\"orderId\":\"b\"},\"order_id\":\"a\"}";

    assertThat(Json.decodeText(json, Order.class))
        .isEqualTo(new Order(Map.of("orderId", "b"), "a"));
  }

  @Test
  void genericValueClassAtTheRootHoldsItsTypeArgument() {
    assertThat(
            Json.wrapText("{\"grams\":5}")
                .decode(new TypeToken<Validated<Weight>>() {}, JacksonCodec.DEFAULT))
        .hasToString("Validated(value=Weight(grams=5))");
  }

  @Test
  void genericValueClassOfAPropertyHoldsItsTypeArgument() {
    assertThat(Json.decodeText("{\"weight\":{\"grams\":5}}", Parcel.class).toString())
        .contains("Weight(grams=5)");
  }

  @Test
  void typeArgumentsOfValueClassesAreResolvedInEveryPosition() {
    String json =
        """
        {"cents":1,"result":{"grams":5},"nested":2,"batch":[3],"totals":{"1":[4]},
         "names":{"5":"a"},"fee":6}
        """;

    GenericValues values = Json.decodeText(json, GenericValues.class);

    assertThat(values.sumNumbers()).isEqualTo(21);
    assertThat(values.toString()).contains("Success(Weight(grams=5))");
    assertThat(Json.decodeText(Json.encodeText(values), GenericValues.class)).isEqualTo(values);
  }

  @Test
  void typeParameterOfAValueClassIsRefusedOnlyIfItsJsonDependsOnIt() {
    assertThatThrownBy(() -> Json.decodeText("{\"content\":5}", ValidatedHolder.class))
        .hasMessageContaining("type arguments of its property content");
    assertThat(Json.decodeText("{\"id\":5}", TypedIdHolder.class))
        .hasToString("TypedIdHolder(id=TypedId(id=5))");
  }

  @Test
  void kotlinListByDelegationRoundTrips() {
    var names = new Names(List.of("a"));

    assertThat(Json.decodeText(Json.encodeText(names), Names.class).getItems())
        .containsExactly("a");
    assertRecordable(names);
    assertThatThrownBy(() -> Json.decodeText("[null]", Names.class))
        .hasMessageContaining("not nullable");
  }

  @Test
  void valueClassInAListMayWrapNull() {
    Remarks remarks =
        assertDoesNotThrow(() -> Json.decodeText("{\"items\":[null]}", Remarks.class));

    assertThat(remarks.getItems()).hasSize(1).doesNotContainNull();
    assertRecordable(remarks);
  }

  @Test
  void declarationDecidesWhetherANullElementIsAValueClass() {
    assertRecordable(new RemarkGroups());
    assertThatThrownBy(() -> Json.decodeText("{\"required\":[null]}", RemarkGroups.class))
        .hasMessageContaining("contains null");
  }

  @Test
  void listInAValueClassHasTheDeclaredElements() {
    assertRecordable(new WrappedLists());
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/k38-value-class-around-null.md",
      messagePattern = "the pair with null")
  void valueClassInAPairMayWrapNull() {
    assertRecordable(KotlinShapesKt.createRemarkPair("a"));

    assertDoesNotThrow(
        () -> assertRecordable(KotlinShapesKt.createRemarkPair(null)), "the pair with null");
  }

  @Test
  void listInAValueClassRefusesNull() {
    assertThatThrownBy(() -> Json.decodeText("{\"required\":[null]}", WrappedLists.class))
        .hasMessageContaining("contains null");
  }

  @Value
  static class Price {
    long netCents;

    @Getter(lazy = true)
    long grossCents = netCents * 2;
  }

  @Test
  void lazyGetterOfLombokRoundTrips() {
    assertThat(Json.decodeText(Json.encodeText(new Price(5)), Price.class).getGrossCents())
        .isEqualTo(10);
    assertRecordable(new Price(5));
    assertThatThrownBy(() -> Json.decodeText("{\"netCents\":5,\"grossCents\":9.5}", Price.class))
        .hasMessageContaining("field /grossCents");
  }

  private static void assertRecordable(Object value) {
    Object copy = Json.decodeText(Json.encodeText(value), value.getClass());

    assertThat(ValueComparison.findDifference(JacksonCodec.DEFAULT, value, copy)).isNull();
  }
}
