package dev.mailrun.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.module.kotlin.KotlinModule;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.openapitools.jackson.nullable.JsonNullableModule;
import tools.jackson.databind.annotation.JsonAppend;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonTypeIdResolver;

/**
 * The classes of common libraries and languages decode as their authors declare, and round-trip.
 */
final class ValueSampleTest {
  private static final PayloadCodec KOTLIN_MODULE_CODEC =
      new JacksonCodec(
          JacksonCodec.createMapperBuilder().addModule(new KotlinModule.Builder().build()).build());

  static Stream<ValueSample<?>> listSamples() {
    return Stream.of(
            Jackson2Samples.listSamples(),
            Jackson3Samples.listSamples(),
            ApiModelSamples.listSamples(),
            KotlinSamples.listSamples())
        .flatMap(List::stream);
  }

  static List<ValueSample<?>> listApiModels() {
    return ApiModelSamples.listSamples();
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void sampleRoundTrips(ValueSample<?> sample) throws Exception {
    verifyRoundTrip(sample, JacksonCodec.DEFAULT);
  }

  @ParameterizedTest
  @MethodSource("listApiModels")
  void apiModelRoundTripsWithItsOwnModule(ValueSample<?> sample) throws Exception {
    verifyRoundTrip(
        sample,
        new JacksonCodec(
            JacksonCodec.createMapperBuilder().addModule(new JsonNullableModule()).build()));
  }

  static Stream<ValueSample<?>> listKotlinModuleSamples() {
    // The module gives Sparse its default argument, and has other forms for Typed and Delivery.
    return KotlinSamples.listSamples().stream()
        .filter(
            sample ->
                !(sample.value() instanceof Sparse
                    || sample.value() instanceof Typed
                    || sample.value() instanceof Delivery));
  }

  @ParameterizedTest
  @MethodSource("listKotlinModuleSamples")
  void kotlinSampleRoundTripsWithTheKotlinModule(ValueSample<?> sample) throws Exception {
    verifyRoundTrip(sample, KOTLIN_MODULE_CODEC);
  }

  private static <T> void verifyRoundTrip(ValueSample<T> sample, PayloadCodec codec)
      throws Exception {
    List<T> values = new ArrayList<>();
    EventKey<T> key = EventKey.of("value", sample.type());
    var workflow =
        WorkflowDefinition.of(
                "test",
                sample.type(),
                (context, input) -> {
                  T result = context.step("copy", sample.type(), step -> sample.value());
                  values.addAll(List.of(input, result, context.waitFor(key).payload()));
                  return result;
                })
            .withCodec(codec);
    MailrunClient client = new TestEnvironment().register(workflow).createClient(codec);

    client.start("run", "test", sample.value());
    client.send("run", EventKey.of("value", EncodedValue.class), Json.wrapText(sample.json()));
    values.add(client.awaitResult("run", sample.type(), Duration.ZERO));

    assertThat(values).hasSizeGreaterThanOrEqualTo(4).containsOnly(sample.value());
  }

  @Test
  void jsonHasTheDeclaredNamesAndForms() {
    assertThat(Json.encodeText(KotlinSamples.listSamples().getLast().value()))
        .isEqualTo(
            "{\"order_id\":\"order-1\",\"price\":950,\"discount\":50,\"related\":[\"order-2\"],\"feesById\":{\"order-3\":5},\"grams\":4000000000,\"parent\":null}");
    ValueSample<?> charge = Jackson3Samples.listSamples().getFirst();
    assertThat(Json.encodeText(charge.value())).isEqualTo(charge.json());
    ValueSample<?> patch = ApiModelSamples.listSamples().getLast();
    assertThat(Json.encodeText(patch.value())).isEqualTo(patch.json());
  }

  @Test
  void lazyPropertyIsComputedFromTheDecodedFields() {
    assertThat(
            Json.decodeText("{\"netCents\":1000,\"grossCents\":1}", Priced.class).getGrossCents())
        .isEqualTo(1190);
  }

  @Test
  void decodingDoesNotChangeAKotlinObject() {
    assertThat(Json.decodeText("{\"count\":5}", Counter.class)).isSameAs(Counter.INSTANCE);
    assertThat(Counter.INSTANCE.getCount()).isZero();
  }

  @Test
  void javaNameThatAnEarlierClientWritesIsAccepted() {
    assertThat(
            Json.decodeText(
                    "{\"chargeId\":\"c\",\"failureCode\":\"late\",\"cardBrand\":\"dinersClub\"}",
                    Jackson3Samples.Charge.class)
                .failureCode())
        .isEqualTo("late");
    assertThat(
            Json.decodeText("{\"firstName\":\"a\"}", Jackson3Samples.Contact.class).getFirstName())
        .isEqualTo("a");
    assertThat(
            Json.decodeText(
                    "{\"order_id\":\"o\",\"cents\":1,\"dueDate\":\"02.01.2030\",\"url\":\"a\"}",
                    Renamed.class)
                .getURL())
        .isEqualTo("a");
  }

  @Test
  void nameOfAnotherLibraryIsAccepted() {
    assertThat(
            Json.decodeText("{\"failure_code\":\"late\",\"card_brand\":\"visa\"}", Foreign.class))
        .isEqualTo(new Foreign("late", "visa"));
  }

  @Test
  void valueOfRelease3ReplaysAsThatReleaseDecodedIt() {
    PayloadCodec codec =
        VersionedCodec.applyRules(JacksonCodec.DEFAULT, EarlierRules.SECOND_STRICT);

    assertThat(
            Json.wrapText("{\"code\":200,\"type\":\"approved\"}")
                .decode(TypeToken.of(Approved.class), codec))
        .isNotSameAs(Approved.INSTANCE);
    assertThat(
            Json.wrapText("{\"text\":\"any\"}")
                .decode(TypeToken.of(OrderId.class), codec)
                .getText())
        .isEqualTo("any");
    assertThat(
            Json.wrapText("{\"amount\":5,\"currency\":\"EUR\"}")
                .decode(TypeToken.of(Jackson3Samples.Money.class), codec)
                .currency())
        .isEqualTo("EUR");
  }

  @JsonAppend(attrs = @JsonAppend.Attr("version"))
  record Appended(String id) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM)
  @JsonTypeIdResolver(tools.jackson.databind.jsontype.impl.ClassNameIdResolver.class)
  interface Resolved {}

  @JsonDeserialize(builder = StringBuilder.class, builderPrefix = "set")
  record Prefixed(String id) {}

  static final class MemberStrategy extends tools.jackson.databind.PropertyNamingStrategy {}

  @JsonNaming(MemberStrategy.class)
  record Named(String id) {}

  static Stream<Arguments> listRefusals() {
    String typed = "{\"order_id\":%s,\"price\":%s,\"related\":[],\"feesById\":{},\"grams\":%s}";
    return Stream.of(
        arguments(Appended.class, "{}", "@tools.jackson.databind.annotation.JsonAppend"),
        arguments(Resolved.class, "{}", "@tools.jackson.databind.annotation.JsonTypeIdResolver"),
        arguments(Prefixed.class, "{}", "builderPrefix"),
        arguments(Named.class, "{}", "MemberStrategy"),
        arguments(
            Jackson3Samples.Card.class,
            "{\"type\":\"card\",\"price\":{}}",
            "field /price: an amount has one currency"),
        arguments(
            Jackson2Samples.Money.class, "{\"amount\":1,\"currency\":\"EUR\"} 5", "Trailing token"),
        arguments(String.class, "null 5", "Trailing token"),
        arguments(UninitializedLazy.class, "{\"cents\":1}", "lazy properties"),
        arguments(Delivery.class, "{\"delay\":5000}", "field /delay"),
        arguments(Defaults.class, "{}", "field /id"),
        arguments(Defaults.class, "{\"id\":\"a\",\"tags\":null}", "field /tags"),
        arguments(Typed.class, typed.formatted("\"other\"", 1, 1), "no order ID"),
        arguments(Typed.class, typed.formatted(null, 1, 1), "field /order_id"),
        arguments(Typed.class, typed.formatted("\"order-1\"", null, 1), "field /price"),
        arguments(Typed.class, typed.formatted("\"order-1\"", 1.5, 1), "field /price"),
        arguments(Typed.class, typed.formatted("\"order-1\"", 1, -1), "field /grams"),
        arguments(ApiModelSamples.Patch.class, "{\"cents\":1.5}", "field /cents"));
  }

  @ParameterizedTest
  @MethodSource("listRefusals")
  void errorNamesTheAnnotationOrTheField(Class<?> type, String json, String expectedText) {
    assertThatThrownBy(() -> Json.decodeText(json, type)).hasMessageContaining(expectedText);
  }

  record Doubled(long cents) {
    Doubled {
      cents *= 2;
    }
  }

  record Rounded(long cents) {
    @Override
    public long cents() {
      return cents / 100 * 100;
    }
  }

  @Test
  void recordOfScalarsThatChangesItsComponentIsNotSent() {
    MailrunClient client = new TestEnvironment().getClient();

    assertThatThrownBy(() -> client.start("run", "test", new Doubled(5)))
        .hasMessageContaining(".cents");
    assertThatThrownBy(() -> client.start("run", "test", new Rounded(5)))
        .hasMessageContaining(".cents");
  }
}
