package dev.mailrun.verification.workload;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterAccessTest {
  @Test
  void checkConnectionNamesAClusterThatDoesNotAnswer() throws IOException {
    try (var clientPort = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      String httpAddress = "127.0.0.1:" + (clientPort.getLocalPort() - 1);
      var access = new ClusterAccess(List.of(httpAddress), null, null);

      assertThatThrownBy(() -> access.checkConnection(Duration.ofMillis(200)))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll(httpAddress, "without TLS", "--ca-file");
    }
  }
}
