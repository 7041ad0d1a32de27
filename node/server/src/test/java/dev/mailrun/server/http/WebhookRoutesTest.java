package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.KeyAddress;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.server.security.SignatureVerifier;
import dev.mailrun.server.security.Webhook;
import dev.mailrun.server.security.WebhookFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The signatures were computed with {@code openssl dgst -sha256 -hmac}. */
class WebhookRoutesTest {
  private static final String BODY =
      "{\"id\":\"evt_1\",\"type\":\"payment\",\"order\":\"order-17\"}";
  private static final String HEX =
      "133da8c2cba2c8db6d6acbaab558570047f1aa5d5b1ee2929b4071e6996861cb";
  private static final String BASE64 = "Ez2owsuiyNttasuqtVhXAEfxql1bHuKSm0Bx5ploYcs=";
  private static final String TIMESTAMPED =
      "1c41697813dbd1d9c9f1babd23f1022773c0953e39d326466c399d6cf27ef8bd";
  private static final long TIMESTAMP = 1_800_000_000;
  private static final String SETTINGS =
      """
      shop.secret = 0123456789abcdef
      shop.signature-header = X-Signature
      shop.signature-format = hex
      shop.run-id-pointer = /order
      shop.event-name-pointer = /type
      shop.reference-pointer = /id
      shop.start-workflow = shipment
      """;

  @TempDir Path directory;

  /** The signature covers no header, so a replayed request equals a second event with its body. */
  @Test
  void unsignedReferenceHeaderAloneDecidesWhetherEqualBodiesAreDuplicates() throws Exception {
    assertThat(sendEqualBodies("2")).containsExactly("1", "2");
    assertThat(sendEqualBodies("1")).containsExactly("1", "1");
  }

  /** Returns the reference IDs that the node has submitted. */
  private List<String> sendEqualBodies(String secondReferenceId) throws Exception {
    String settings = SETTINGS.replace("reference-pointer = /id", "reference-header = X-Delivery");
    NodeSecurity security = NodeSecurity.NONE.withWebhooks(write(settings));
    try (var harness = new HttpHarness(HttpSettings.DEFAULTS, security)) {
      harness.request("POST /v1/webhooks/shop", BODY, "X-Signature: " + HEX, "X-Delivery: 1");
      harness.request(
          "POST /v1/webhooks/shop",
          BODY,
          "X-Signature: " + HEX,
          "X-Delivery: " + secondReferenceId);
      return harness.commands.stream().map(command -> command.getSend().getReferenceId()).toList();
    }
  }

  @ParameterizedTest
  @CsvSource({"hex," + HEX, "hex,sha256=" + HEX, "base64," + BASE64})
  void onlyTheSignedBodyIsStored(String format, String signature) throws Exception {
    NodeSecurity security = NodeSecurity.NONE.withWebhooks(write(SETTINGS.replace("hex", format)));
    try (var harness = new HttpHarness(HttpSettings.DEFAULTS, security)) {
      String post = "POST /v1/webhooks/shop";
      String header = "X-Signature: " + signature;
      assertThat(harness.request(post, BODY.replace("17", "18"), header).summary())
          .isEqualTo("403 invalid_signature");
      assertThat(harness.request(post, BODY, "X-Signature:").status()).isEqualTo(403);
      assertThat(harness.request(post, BODY).status()).isEqualTo(403);
      assertThat(harness.request(post + "s", BODY, header).summary())
          .isEqualTo("404 webhook_not_found");
      assertThat(harness.commands).isEmpty();

      assertThat(harness.request(post + "?referenceId=unsigned", BODY, header).status())
          .isEqualTo(202);
      Command command = harness.commands.getFirst();
      assertThat(command.getRunId()).isEqualTo("order-17");
      assertThat(command.getSend().getName()).isEqualTo("payment");
      assertThat(command.getSend().getReferenceId()).isEqualTo("evt_1");
      assertThat(command.getSend().getStart().getWorkflow()).isEqualTo("shipment");
      assertThat(command.getSend().getPayload().getData().toStringUtf8()).isEqualTo(BODY);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "refund, payment -> paid | 202 | paid",
        "payment | 202 | payment",
        "payment_succeeded -> payment | 400 |"
      })
  void eventTypesAreFilteredAndMapped(String types, int expectedStatus, String expectedName)
      throws Exception {
    NodeSecurity security =
        NodeSecurity.NONE.withWebhooks(write(SETTINGS + "shop.event-types = " + types));
    try (var harness = new HttpHarness(HttpSettings.DEFAULTS, security)) {
      assertThat(harness.request("POST /v1/webhooks/shop", BODY, "X-Signature: " + HEX).status())
          .isEqualTo(expectedStatus);
      assertThat(harness.commands)
          .map(command -> command.getSend().getName())
          .isEqualTo(Stream.ofNullable(expectedName).toList());
    }
  }

  @Test
  void webhookSendsToTheKeyInItsBody() throws Exception {
    String settings =
        SETTINGS
                .replace("run-id-pointer", "key-pointer")
                .replace("start-workflow = shipment", "buffer = true")
            + "shop.key-prefix = shop/";
    try (var harness =
        new HttpHarness(HttpSettings.DEFAULTS, NodeSecurity.NONE.withWebhooks(write(settings)))) {
      harness.request("POST /v1/webhooks/shop", BODY, "X-Signature: " + HEX);

      assertThat(harness.commands.getFirst().getSend().getKey())
          .isEqualTo(KeyAddress.newBuilder().setKey("shop/order-17").setBuffer(true).build());
    }
    assertThatThrownBy(() -> load(SETTINGS + "shop.buffer = true"))
        .hasMessageContaining("needs key-pointer");
    assertThatThrownBy(() -> load(SETTINGS.replace("run-id-pointer", "key-pointer")))
        .hasMessageContaining("needs run-id-pointer");
  }

  @Test
  void keywordsAreCaseInsensitive() throws Exception {
    String settings =
        SETTINGS
            .replace("hex", "Hex")
            .replace("run-id-pointer", "key-pointer")
            .replace("start-workflow = shipment", "buffer = TRUE");

    assertThat(load(settings).get("shop").key()).isEqualTo(new Webhook.KeyOptions("", true));
  }

  @Test
  void aTimestampedSignatureExpires() throws Exception {
    SignatureVerifier verifier =
        load(SETTINGS.replace("hex", "timestamped")).get("shop").verifier();
    String signature = "t=" + TIMESTAMP + ",v1=00,v1=" + TIMESTAMPED;
    byte[] body = BODY.getBytes(UTF_8);
    Instant signed = Instant.ofEpochSecond(TIMESTAMP);
    assertThat(verifier.isValid(_ -> signature, body, signed.plusSeconds(300))).isTrue();
    assertThat(verifier.isValid(_ -> signature, body, signed.plusSeconds(301))).isFalse();
    assertThat(verifier.isValid(_ -> signature, body, signed.minusSeconds(301))).isFalse();
    assertThat(verifier.isValid(_ -> "t=" + (TIMESTAMP + 1) + ",v1=" + TIMESTAMPED, body, signed))
        .isFalse();
    assertThat(verifier.isValid(_ -> "t=,v1=", body, signed)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "0123456789abcdef, hunter2, 'line 1: a secret needs at least 16 characters'",
    "'secret =', secret, 'line 1: expected'",
    "= hex, = md5, 'line 3: expected standard, hex, base64 or timestamped'",
    "= /order, = order, 'line 4: a JSON pointer starts with /'",
    "shop.reference-pointer, '#', 'exactly one of shop.reference-header and shop.reference-pointer'",
    "shop.signature-header, '#', shop.signature-header is required",
    "event-name-pointer = /type, event-name = payment, 'line 5: every type of event would be'",
    "start-workflow = shipment, event-types = a ->, 'line 7: expected distinct types'",
    "start-workflow = shipment, 'event-types = a -> b, a', 'line 7: expected distinct types'",
    "start-workflow, start_workflow, 'line 7: expected'"
  })
  void anInvalidFileIsRefusedWithoutItsSecret(String original, String replacement, String error) {
    assertThatThrownBy(() -> load(SETTINGS.replace(original, replacement)))
        .hasMessageContaining(error)
        .hasMessageNotContainingAny("0123456789abcdef", "hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"payment\", \"refund\"",
        "refund, \"payment\"",
        "'payment', 'refund'",
        "\u201cpayment\u201d",
        "[payment, refund]",
        "payment; refund",
        "payment refund",
        "paid=>payment",
        "paid -> payment refund"
      })
  void eventTypesInAnotherListSyntaxAreRefused(String types) {
    assertThatThrownBy(() -> load(SETTINGS + "shop.event-types = " + types))
        .hasMessageContaining("line 8: ");
  }

  @Test
  void aQuotedListAndAMappedTypeWithASpaceAreAccepted() throws Exception {
    assertThat(
            load(SETTINGS + "shop.event-types = \"Order Paid -> paid, a b -> a b, c.d:e/f\"")
                .get("shop")
                .eventNamesByType())
        .isEqualTo(Map.of("Order Paid", "paid", "a b", "a b", "c.d:e/f", "c.d:e/f"));
  }

  private Map<String, Webhook> load(String settings) throws IOException {
    return WebhookFile.loadAll(write(settings));
  }

  private Path write(String settings) throws IOException {
    return Files.writeString(directory.resolve("webhooks.conf"), settings);
  }
}
