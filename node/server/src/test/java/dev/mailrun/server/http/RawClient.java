package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An HTTP client that sends exactly the bytes of a test, valid or not. */
final class RawClient implements AutoCloseable {
  record Reply(int status, Map<String, String> headers, String body) {
    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(body);
    }

    /** Returns the status with the problem code or the outcome, as in "409 run_closed". */
    String summary() throws IOException {
      return (status + " " + json().path(status < 300 ? "outcome" : "code").asText()).strip();
    }
  }

  private final Socket socket;
  private final InputStream input;

  RawClient(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(HttpHarness.TIMEOUT_SECONDS * 1_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  static String formatRequest(String requestLine, String body, String... headers) {
    var request = new StringBuilder(requestLine + " HTTP/1.1\r\n");
    if (Stream.of(headers).noneMatch(header -> header.startsWith("Host:"))) {
      request.append("Host: localhost:7420\r\n");
    }
    for (String header : headers) {
      request.append(header).append("\r\n");
    }
    return request + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body;
  }

  RawClient writeRequest(String requestLine, String body, String... headers) throws IOException {
    return write(formatRequest(requestLine, body, headers));
  }

  RawClient write(String text) throws IOException {
    return write(text.getBytes(UTF_8));
  }

  RawClient write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  Reply readReply() throws IOException {
    Reply head = readHead();
    int length = Integer.parseInt(head.headers().getOrDefault("content-length", "0"));
    return new Reply(head.status(), head.headers(), new String(input.readNBytes(length), UTF_8));
  }

  Reply readHead() throws IOException {
    int status = Integer.parseInt(readLine().split(" ", -1)[1]);
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0], parts[1]);
    }
    return new Reply(status, headers, "");
  }

  /** Waits until the server closes the connection, and returns what it sent before. */
  String readToEnd() throws IOException {
    return new String(input.readAllBytes(), ISO_8859_1);
  }

  RawClient closeOutput() throws IOException {
    socket.shutdownOutput();
    return this;
  }

  /** Closes the connection with a TCP reset, which unlike a FIN shows that nobody reads. */
  void resetConnection() throws IOException {
    socket.setSoLinger(true, 0);
    socket.close();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int octet = input.read(); octet != '\n'; octet = input.read()) {
      if (octet < 0) {
        throw new EOFException("The connection closed after: " + line);
      }
      line.append((char) octet);
    }
    return line.toString().strip();
  }
}
