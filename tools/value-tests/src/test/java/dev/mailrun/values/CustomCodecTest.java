package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.module.kotlin.KotlinModule;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.TestEnvironment;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CustomCodecTest {
  private static final class TextCodec implements PayloadCodec {
    @Override
    public EncodedValue encode(Object value, Type type) {
      return EncodedValue.ofBytes(value.toString().getBytes(UTF_8), "text/plain");
    }

    @Override
    public Object decode(EncodedValue value, Type type) {
      return new String(value.getBytes(), UTF_8);
    }
  }

  private static final PayloadCodec KOTLIN_CODEC =
      new JacksonCodec(
          JacksonCodec.createMapperBuilder().addModule(new KotlinModule.Builder().build()).build());

  @Test
  void codecConvertsEveryValueExceptBytesWithAContentType() throws Exception {
    var note = EventKey.of("note", String.class);
    var photo = EventKey.of("photo", EncodedValue.class);
    var workflow =
        WorkflowDefinition.of(
                "claim",
                String.class,
                (context, input) -> {
                  String text = input + context.waitFor(note).payload();
                  EncodedValue image = context.waitFor(photo).payload();
                  return context.step("file", String.class, step -> text + image.getContentType());
                })
            .withCodec(new TextCodec());
    MailrunClient client = new TestEnvironment().register(workflow).createClient(new TextCodec());
    var image = EncodedValue.ofBytes(new byte[] {0, -1}, "image/png");
    client.start("run", "claim", "Damaged: ");
    client.send("run", note, "see ");
    client.send("run", photo, image);
    assertThat(client.awaitResult("run", String.class, Duration.ZERO))
        .isEqualTo("Damaged: see image/png");
    assertThat(client.getEvent("run", 1).payload().orElseThrow().getContentType())
        .isEqualTo("text/plain");
    assertThat(client.getEvent("run", 2).payload()).contains(image);
  }

  @Test
  void defaultCodecRefusesNullForAKotlinPropertyThatIsNotNullable() {
    EncodedValue json = wrapJson("{\"reason\":null,\"cents\":1,\"isWaived\":true}");
    assertThatThrownBy(() -> json.decode(Surcharge.class)).hasMessageContaining("reason");
  }

  @Test
  void kotlinModuleAppliesDeclaredDefaultsAndNullability() {
    var type = TypeToken.of(Surcharge.class);
    assertThat(wrapJson("{\"reason\":\"fuel\",\"isWaived\":true}").decode(type, KOTLIN_CODEC))
        .isEqualTo(new Surcharge("fuel", 500, true));
    assertThatThrownBy(() -> wrapJson("{\"reason\":null}").decode(type, KOTLIN_CODEC))
        .hasMessageContaining("reason");
  }

  @Test
  void kotlinModuleReadsWhatTheDefaultCodecWrote() {
    var consignee = new Consignee("a", true, true, true, null, List.of());
    assertThat(EncodedValue.of(consignee).decode(TypeToken.of(Consignee.class), KOTLIN_CODEC))
        .isEqualTo(consignee);
  }

  @Test
  void defaultCodecAlsoReadsTheJavaBeanNameOfAKotlinProperty() {
    assertThat(wrapJson("{\"reason\":\"\",\"cents\":1,\"waived\":true}").decode(Surcharge.class))
        .isEqualTo(new Surcharge("", 1, true));
  }

  private static EncodedValue wrapJson(String text) {
    return EncodedValue.ofBytes(text.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
  }
}
