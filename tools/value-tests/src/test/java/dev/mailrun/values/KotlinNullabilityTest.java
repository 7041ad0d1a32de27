package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KotlinNullabilityTest {
  private static final String WAYBILL =
      """
      {"carrier": "c", "content": null, "marks": [null], "portsByLeg": {"1": ["Oslo"]},
       "attributes": {"a": null}, "remark": null, "region": null}
      """;

  @Test
  void nullIsAcceptedWhereKotlinCanHoldIt() {
    Waybill<?> waybill = wrapJson(WAYBILL).decode(Waybill.class);

    assertThat(waybill.getContent()).isNull();
    assertThat(waybill.getMarks()).containsOnlyNulls();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[null] | null | marks",
        "[\"Oslo\"] | null | portsByLeg",
        "\"Oslo\" | null | portsByLeg",
        "\"c\" | null | carrier",
        "\"carrier\": \"c\", | '' | carrier"
      })
  void nullIsRefusedElsewhere(String original, String replacement, String field) {
    assertThatThrownBy(() -> wrapJson(WAYBILL.replace(original, replacement)).decode(Waybill.class))
        .hasMessageContaining("field /" + field);
  }

  @Test
  void valueOfTheSecondReleaseKeepsItsNull() {
    PayloadCodec codec = VersionedCodec.applyRules(JacksonCodec.DEFAULT, EarlierRules.FIRST_STRICT);
    EncodedValue json = wrapJson("{\"reason\":null,\"cents\":1,\"isWaived\":true}");

    assertThat(json.decode(TypeToken.of(Surcharge.class), codec).getReason()).isNull();
  }

  @Test
  void referenceMayBeAssignedAfterItsOwnerIsDecoded() {
    Pallet pallet = wrapJson("{\"cartons\":[{\"label\":\"a\"}]}").decode(Pallet.class);
    Terminal[] terminals =
        wrapJson("[{\"id\":1,\"partner\":2},{\"id\":2,\"partner\":1}]").decode(Terminal[].class);

    assertThat(pallet.getCartons().getFirst().getPallet()).isSameAs(pallet);
    assertThat(terminals[0].getPartner()).isSameAs(terminals[1]);
  }

  private static EncodedValue wrapJson(String text) {
    return EncodedValue.ofBytes(text.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
  }
}
