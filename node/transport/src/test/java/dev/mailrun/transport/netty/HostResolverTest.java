package dev.mailrun.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HostResolverTest {
  private static final String NAME = "node1.mailrun.test";
  private static final String FALLBACK_ADDRESS = "127.0.0.99";
  private static final int HEADER_BYTES = 12;

  private final NettyEventLoop loop = new NettyEventLoop("test", failure -> {});
  private DatagramSocket nameServer;
  private Path hostsFile;
  private Path configFile;
  private HostResolver resolver;

  /** The name server answers with 127.0.0.{@code hostNumber}, or with NXDOMAIN if it is 0. */
  private volatile int hostNumber;

  @BeforeEach
  void startNameServer(@TempDir Path directory) throws IOException {
    nameServer = new DatagramSocket(0, NetUtil.LOCALHOST4);
    Thread.ofPlatform().daemon().start(this::answerQueries);
    hostsFile = directory.resolve("hosts");
    configFile = directory.resolve("resolv.conf");
    Files.writeString(configFile, "nameserver 127.0.0.1." + nameServer.getLocalPort());
    resolver =
        new HostResolver(
            loop,
            hostsFile.toFile(),
            configFile.toFile(),
            host -> InetAddress.getAllByName(FALLBACK_ADDRESS));
  }

  @AfterEach
  void stopNameServer() {
    nameServer.close();
    loop.close();
  }

  @Test
  void followsANameThatMovesVanishesAndReturns() throws IOException {
    hostNumber = 2;
    assertThat(resolveName()).isEqualTo("127.0.0.2");
    hostNumber = 3;
    assertThat(resolveName()).isEqualTo("127.0.0.3");
    hostNumber = 0;
    assertThat(resolveName()).isEqualTo(FALLBACK_ADDRESS);
    hostNumber = 4;
    assertThat(resolveName()).isEqualTo("127.0.0.4");
  }

  @Test
  void followsTheHostsFileBeforeTheNameServer() throws IOException {
    hostNumber = 2;
    for (String address : List.of("127.0.0.5", "127.0.0.6")) {
      Files.writeString(hostsFile, address + " " + NAME);
      assertThat(resolveName()).isEqualTo(address);
    }
  }

  @Test
  void usesTheFallbackWithoutAConfiguredNameServer() throws IOException {
    Files.writeString(configFile, "");
    assertThat(resolveName()).isEqualTo(FALLBACK_ADDRESS);
  }

  /** The best of several lookups counts, so that a busy machine does not fail the test. */
  @Test
  void aSilentNameServerDelaysALookupByLessThanItsTimeout() throws IOException {
    hostNumber = 2;
    try (var silent = new DatagramSocket(0, NetUtil.LOCALHOST4)) {
      Files.writeString(
          configFile,
          "nameserver 127.0.0.1." + silent.getLocalPort() + "\n" + Files.readString(configFile));
      long shortestMillis = Long.MAX_VALUE;
      for (int count = 0; count < 20 && shortestMillis >= 900; count++) {
        long startNanos = System.nanoTime();
        if (resolveName().equals("127.0.0.2")) {
          shortestMillis = Math.min(shortestMillis, (System.nanoTime() - startNanos) / 1_000_000);
        }
      }
      assertThat(shortestMillis).isLessThan(900);
    }
  }

  private String resolveName() throws IOException {
    return resolver.resolve(NAME).getFirst().getHostAddress();
  }

  private void answerQueries() {
    try {
      while (true) {
        var packet = new DatagramPacket(new byte[512], 512);
        nameServer.receive(packet);
        packet.setLength(writeAnswer(ByteBuffer.wrap(packet.getData())));
        nameServer.send(packet);
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  /** Turns a query into its response (RFC 1035, section 4.1), and returns the length. */
  private int writeAnswer(ByteBuffer message) {
    int offset = HEADER_BYTES;
    while (message.get(offset) != 0) {
      offset += 1 + message.get(offset);
    }
    int number = hostNumber;
    boolean hasAnswer = number != 0 && message.getShort(offset + 1) == 1;
    message.putShort(2, (short) (number == 0 ? 0x8183 : 0x8180));
    message.putShort(6, (short) (hasAnswer ? 1 : 0)).putInt(8, 0).position(offset + 5);
    if (hasAnswer) {
      // The question's name, type A, class IN and a TTL of 30 s.
      message.putShort((short) 0xc00c).putInt(0x0001_0001).putInt(30);
      message.putShort((short) 4).putInt(0x7f00_0000 + number);
    }
    return message.position();
  }
}
