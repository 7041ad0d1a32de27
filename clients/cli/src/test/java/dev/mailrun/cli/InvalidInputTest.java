package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Malformed, truncated and oversized input on each port of a node with a heap of 256 MiB, which
 * exits if it runs out. After each test, with its sockets still open, other clients must be served.
 */
class InvalidInputTest {
  private static final int HTTP = 0;
  private static final int CLIENT = 1;
  private static final int PEER = 2;
  private static final byte[] PREAMBLE = "MRUN\0\0\0\1".getBytes(US_ASCII);

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static MailrunClient otherClient;

  private final List<Socket> sockets = new ArrayList<>();
  private final Random random = new Random(1);

  @BeforeAll
  static void startCluster() throws Exception {
    // With the default timeout, the speed of the machine would decide whether a request gets 503.
    cluster = TestCluster.start(directory, 1, 0, "--http-request-timeout=60s");
    otherClient = MailrunClient.builder(ConnectionOptions.of(cluster.getClientAddresses())).build();
  }

  @AfterAll
  static void stopCluster() {
    otherClient.close();
    cluster.close();
  }

  @AfterEach
  void checkOtherClients() throws Exception {
    try {
      assertThat(cluster.getNode(0).isAlive()).as("the node is running").isTrue();
      String runId = UUID.randomUUID().toString();
      otherClient.start(runId, "idle", null);
      assertThat(cluster.getHttp(0).send(runId, "a", "r", "x").status()).isIn(200, 202);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {HTTP, CLIENT, PEER})
  void randomBytesCloseTheConnection(int portOffset) throws Exception {
    waitForClose(write(portOffset, createRandomBytes(64 << 10)));
  }

  @ParameterizedTest
  @ValueSource(ints = {CLIENT, PEER})
  void anInvalidFrameLengthOrBodyClosesTheConnection(int portOffset) throws Exception {
    for (int length : List.of(-1, Limits.MAX_FRAME_BYTES + 1, Integer.MAX_VALUE)) {
      waitForClose(write(portOffset, PREAMBLE, encodeLength(length)));
    }
    waitForClose(write(portOffset, PREAMBLE, encodeLength(2), new byte[] {-1, -1}));
  }

  @ParameterizedTest
  @ValueSource(ints = {CLIENT, PEER})
  void randomFramesDoNoHarm(int portOffset) throws Exception {
    for (int index = 0; index < 300; index++) {
      byte[] frame = createRandomBytes(random.nextInt(12));
      write(
              portOffset,
              PREAMBLE,
              encodeLength(frame.length),
              frame,
              encodeLength(frame.length),
              frame)
          .close();
    }
  }

  @Test
  void truncatedFramesBeyondTheHeapSizeDoNoHarm() throws Exception {
    byte[] truncated = new byte[Limits.MAX_FRAME_BYTES - 1];
    for (int index = 0; index < 24; index++) {
      write(
          index % 2 == 0 ? CLIENT : PEER,
          PREAMBLE,
          encodeLength(Limits.MAX_FRAME_BYTES),
          truncated);
    }
  }

  @Test
  void aFrameOfMillionsOfEmptyRequestsDoesNoHarm() throws Exception {
    ByteBuffer frame = ByteBuffer.allocate(Limits.MAX_FRAME_BYTES).put(new byte[] {0x0a, 0});
    while (frame.hasRemaining()) {
      frame.put(new byte[] {0x12, 0});
    }
    waitForClose(write(CLIENT, PREAMBLE, encodeLength(frame.capacity()), frame.array()));
  }

  @Test
  void truncatedBodiesBeyondTheHeapSizeDoNoHarm() throws Exception {
    String head =
        "POST /v1/runs/r/events/a HTTP/1.1\r\nContent-Length: "
            + Limits.MAX_PAYLOAD_BYTES
            + "\r\n\r\n";
    byte[] truncated = new byte[Limits.MAX_PAYLOAD_BYTES - 1];
    for (int index = 0; index < 400; index++) {
      write(HTTP, head.getBytes(US_ASCII), truncated);
    }
    TestCluster.waitUntil(
        "the bodies beyond the budget of 64 MiB are refused",
        () -> countAnsweredSockets() >= 400 - 64);
  }

  @Test
  void unreadAnswersBeyondTheHeapSizeDoNoHarm() throws Exception {
    String target = "/v1/runs/download/events/a?startWorkflow=idle";
    byte[] payload = createRandomBytes(Limits.MAX_PAYLOAD_BYTES);
    TestCluster.waitUntil(
        "the payload is stored",
        () -> cluster.getHttp(0).request("POST", target, payload).status() == 202);
    // A listing waits for a checkpoint, after which each read loads its own copy of the payload.
    assertThat(cluster.getHttp(0).get("/v1/runs").status()).isEqualTo(200);
    byte[] requests =
        "GET /v1/runs/download/events/1/payload HTTP/1.1\r\n\r\n".repeat(20).getBytes(US_ASCII);
    for (int index = 0; index < 300; index++) {
      write(HTTP, requests);
    }
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().readNBytes(12))
          .asString(US_ASCII)
          .isIn("HTTP/1.1 200", "HTTP/1.1 429");
    }
  }

  private int countAnsweredSockets() throws IOException {
    int socketCount = 0;
    for (Socket socket : sockets) {
      socketCount += socket.getInputStream().available() > 0 ? 1 : 0;
    }
    return socketCount;
  }

  private Socket write(int portOffset, byte[]... parts) throws IOException {
    var socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getLayout().basePort() + portOffset);
    sockets.add(socket);
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    try {
      for (byte[] part : parts) {
        socket.getOutputStream().write(part);
      }
    } catch (SocketException reset) {
      // The node may close the connection before it has read everything.
    }
    return socket;
  }

  /** Fails with a SocketTimeoutException if the node keeps the connection open. */
  private static void waitForClose(Socket socket) throws IOException {
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      // Closing a socket with unread input resets it.
    }
  }

  private byte[] createRandomBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] encodeLength(int length) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(length).array();
  }
}
