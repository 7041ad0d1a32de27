package dev.mailrun.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class SignatureVerifierTest {
  @Test
  void acceptsValidSignaturesOnSeveralThreadsAtOnce() throws Exception {
    byte[] body = new byte[64 << 10];
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec("secret".getBytes(UTF_8), "HmacSHA256"));
    String signature = HexFormat.of().formatHex(mac.doFinal(body));
    var verifier =
        new SignatureVerifier(
            SignatureVerifier.Format.HEX, "X-Signature", List.of("secret".getBytes(UTF_8)));
    Callable<Boolean> verifyRepeatedly =
        () ->
            IntStream.range(0, 200)
                .allMatch(_ -> verifier.isValid(_ -> signature, body, Instant.EPOCH));

    try (var executor = Executors.newFixedThreadPool(4)) {
      assertThat(executor.invokeAll(Collections.nCopies(4, verifyRepeatedly)))
          .allMatch(Future::resultNow);
    }
  }
}
