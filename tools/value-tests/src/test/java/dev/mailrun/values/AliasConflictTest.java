package dev.mailrun.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON objects with two keys for one property. */
final class AliasConflictTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Event {}

  record Refund(@JsonAlias("amount") long cents, String id) implements Event {}

  record Payment(@JsonAlias({"amount", "total"}) long cents, String id) {}

  static final class Basket {
    @JsonAlias("skus")
    @JsonMerge
    public List<List<String>> items = new ArrayList<>();
  }

  static final class Order {
    @JsonUnwrapped public Basket basket;
  }

  record Ledger(
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES) Payment payment) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'cents':1,'amount':2,'id':'a'}",
        "{'amount':2,'cents':1,'id':'a'}",
        "{'amount':1,'total':2,'id':'a'}",
        "{'id':'a','cents':1,'amount':2}",
        "{'cents':1,'amount':1,'total':2,'id':'a'}",
        "{'cents':1,'unknown':{'a':[]},'amount':null,'id':'a'}"
      })
  void differentValuesAreRefused(String json) {
    assertRefused(json, Payment.class, "field /cents");
  }

  @Test
  void differentValuesAreRefusedInEveryPosition() {
    assertRefused("{'cents':1,'@type':'Refund','amount':2,'id':'a'}", Event.class, "field /cents");
    assertRefused("{'items':[['a','b']],'skus':[['ab']]}", Basket.class, "field /items");
    assertRefused("{'items':[['a']],'skus':[['b']]}", Order.class, "/items");
    assertRefused(
        "{'payment':{'CENTS':1,'Amount':2,'id':'a'}}", Ledger.class, "field /payment/cents");
  }

  @Test
  void beanNameOfAKotlinGetterDoesNotOverrideItsProperty() {
    String json = "{'order_id':'a','cents':1,'dueDate':'01.02.2030','URL':'x','url':'%s'}";

    assertRefused(json.formatted("y"), Renamed.class, "field /URL");
    assertThat(decodeJson(json.formatted("x"), Renamed.class).getURL()).isEqualTo("x");
  }

  @Test
  void equalValuesAreReadOnce() {
    assertThat(decodeJson("{'id':'a','cents':1,'amount':1,'total':1}", Payment.class))
        .isEqualTo(new Payment(1, "a"));
    assertThat(decodeJson("{'items':[['a']], 'skus':[ ['a'] ]}", Basket.class).items)
        .containsExactly(List.of("a"));
  }

  @ParameterizedTest
  @ValueSource(ints = {CodecVersion.FIRST_STRICT, CodecVersion.SECOND_STRICT})
  void earlierRulesKeepTheLaterValue(int version) throws IOException {
    PayloadCodec codec =
        VersionedCodec.applyRules(JacksonCodec.DEFAULT, EarlierRules.selectRules(version, false));

    assertThat(
            codec.decode(Json.wrapText("{\"cents\":1,\"amount\":2,\"id\":\"a\"}"), Payment.class))
        .isEqualTo(new Payment(2, "a"));
  }

  private static void assertRefused(String json, Class<?> type, String field) {
    assertThatThrownBy(() -> decodeJson(json, type))
        .isInstanceOf(PayloadDecodeException.class)
        .hasMessageContainingAll(field, "different values");
  }

  private static <T> T decodeJson(String json, Class<T> type) {
    return Json.decodeText(json.replace('\'', '"'), type);
  }
}
