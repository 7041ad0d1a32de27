package dev.mailrun.sdk.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordDeserializerTest {
  record Aliased(@JsonAlias("grams") int weight) {}

  record Partial(int weight, @JsonIgnore @Nullable String secret) {}

  record Label(String city) {}

  record Address(@JsonUnwrapped(prefix = "label_") Label label) {}

  record Weight(int grams) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Weight(Map<String, Integer> fields) {
      this(1_000 * fields.get("kilograms") + fields.get("grams"));
    }
  }

  record Parcel(
      int weight,
      @Nullable Parcel inner,
      @Nullable Aliased aliased,
      @Nullable Partial partial,
      Optional<Map<String, Integer>> counts) {
    Parcel {
      if (weight < 0) {
        throw new IllegalArgumentException("weight is negative");
      }
    }
  }

  private static final List<String> OTHER_FIELDS =
      List.of(
          "'weight':2",
          "'weigh\\u0074':3",
          "'weight':-1",
          "'weight':null",
          "'grams':4",
          "'counts':{'a':1,'b':2}",
          "'counts':{'a':1,'a':2}",
          "'secret':'x'",
          "'unknown':null",
          "'unknown':[{'weight':1}]",
          "'other':{'a':1,'a':2}");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAndRefusesWhatJacksonDoes(boolean refusesUnknownFields) {
    ObjectReader reader =
        StrictJson.createMapperBuilder()
            .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, refusesUnknownFields)
            .build()
            .readerFor(Parcel.class);
    ObjectReader standardReader = reader.withView(Object.class);
    var random = new Random(1);
    int acceptedCount = 0;
    for (int count = 0; count < 3_000; count++) {
      String json = generateObject(random).replace('\'', '"');
      Optional<Parcel> expected = decodeParcel(standardReader, json);
      assertThat(decodeParcel(reader, json)).as(json).isEqualTo(expected);
      acceptedCount += expected.isPresent() ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(500, 2_500);
  }

  @Test
  void refusesANullComponentIfTheMapperDoes() {
    ObjectReader reader = StrictJson.createMapperBuilder().build().readerFor(Parcel.class);
    String json = "{\"weight\":1,\"inner\":null,\"aliased\":null,\"partial\":null,\"counts\":{}}";

    assertThat(decodeParcel(reader, json)).isPresent();
    assertThat(
            decodeParcel(reader.with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES), json))
        .isEmpty();
  }

  @Test
  void readsAnUnwrappedRecord() {
    var address = new Address(new Label("Oslo"));
    assertThat(Payloads.decode(Payloads.encode(address), Address.class)).isEqualTo(address);
  }

  @Test
  void usesADelegatingCreator() {
    assertThat(Payloads.decode(Payloads.encode(Map.of("kilograms", 2, "grams", 5)), Weight.class))
        .isEqualTo(new Weight(2_005));
  }

  private static String generateObject(Random random) {
    List<String> fields = new ArrayList<>();
    if (random.nextInt(8) > 0) {
      fields.add("'weight' : 1");
    }
    while (random.nextInt(4) == 0) {
      String name = List.of("inner", "inner", "aliased", "partial").get(random.nextInt(4));
      fields.add("'" + name + "':" + generateObject(random));
    }
    while (random.nextBoolean()) {
      fields.add(OTHER_FIELDS.get(random.nextInt(OTHER_FIELDS.size())));
    }
    Collections.shuffle(fields, random);
    return "{" + String.join(",", fields) + "}";
  }

  private static Optional<Parcel> decodeParcel(ObjectReader reader, String json) {
    try {
      return Optional.of(reader.readValue(json.getBytes(UTF_8)));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
