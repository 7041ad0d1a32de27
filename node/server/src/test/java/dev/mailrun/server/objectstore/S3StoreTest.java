package dev.mailrun.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers with status 200 that MinIO does not give. ObjectStoreTest covers that server. */
class S3StoreTest {
  private static final String FIRST_PAGE =
      "<ListBucketResult><Contents><Key>a/1</Key></Contents><IsTruncated>true</IsTruncated>";

  private final Queue<String> bodies = new ConcurrentLinkedQueue<>();
  private final Queue<String> queries = new ConcurrentLinkedQueue<>();
  private final Queue<String> digests = new ConcurrentLinkedQueue<>();
  private final HttpServer server;
  private final S3Store store;

  S3StoreTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            queries.add(String.valueOf(exchange.getRequestURI().getRawQuery()));
            digests.addAll(exchange.getRequestHeaders().getOrDefault("Content-MD5", List.of()));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(bodies.remove().getBytes(UTF_8));
          }
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        new S3Store(
            new S3Store.Settings(
                endpoint, "us-east-1", "bucket", "", "key", "secret", Duration.ofMinutes(1)));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void listingContinuesAfterShortAndEmptyPages() throws IOException {
    String end = "<NextContinuationToken>1+/=</NextContinuationToken></ListBucketResult>";
    bodies.add("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n" + FIRST_PAGE + end);
    bodies.add("<ListBucketResult><IsTruncated>true</IsTruncated>" + end);
    bodies.add("<ListBucketResult><Contents><Key>a/2</Key></Contents></ListBucketResult>");

    assertThat(store.listObjects("a", 10)).containsExactly("a/1", "a/2");
    assertThat(List.copyOf(queries).getLast()).contains("continuation-token=1%2B%2F%3D");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><script>location.search.split(/[&;]/)</script></html>",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><Contents><Key>a/1</Key></Contents>",
        FIRST_PAGE + "<NextMarker>a/1</NextMarker></ListBucketResult>"
      })
  void incompleteListingIsAFailure(String body) {
    bodies.add(body);

    assertThatIOException()
        .isThrownBy(() -> store.listObjects("a", 10))
        .withMessageStartingWith("LIST a failed");
  }

  @Test
  void deeplyNestedAnswerIsAFailure() {
    bodies.add("<a>".repeat(200_000));

    assertThatIOException().isThrownBy(() -> store.deleteObjects(List.of("a/1")));
  }

  @Test
  void uploadHasTheDigestThatObjectLockRequires() throws IOException {
    bodies.add("");

    store.putObject("a/1", "abc".getBytes(UTF_8));

    assertThat(digests).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void failureOfOneKeyFailsADeletion() throws IOException {
    bodies.add("<DeleteResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"/>");
    bodies.add("<DeleteResult><Error><Code>AccessDenied</Code></Error></DeleteResult>");

    store.deleteObjects(List.of("a/1"));
    assertThatIOException()
        .isThrownBy(() -> store.deleteObjects(List.of("a/2")))
        .withMessageContaining("AccessDenied");
  }
}
