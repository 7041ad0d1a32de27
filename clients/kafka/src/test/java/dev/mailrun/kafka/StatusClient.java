package dev.mailrun.kafka;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/** Reads the metrics and the health of a connector. */
record StatusClient(AddressSource addressSource) {
  interface AddressSource {
    /** Returns null until the connector listens. */
    String findAddress() throws IOException;
  }

  private static final Pattern PORT_MESSAGE = Pattern.compile("/health on port (\\d+)\\R");
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  /** Returns a client for {@code connector}, which listens on the port that its log names. */
  static StatusClient createFromLog(TestProcess connector) {
    return new StatusClient(
        () -> {
          Matcher matcher = PORT_MESSAGE.matcher(connector.readLogSinceRestart());
          return matcher.find() ? "127.0.0.1:" + matcher.group(1) : null;
        });
  }

  /** Returns the status code and the body, or an empty string if nothing listens. */
  String readHealth() throws InterruptedException {
    return readPage("/health");
  }

  /** Returns the values of the series that start with {@code prefix}. */
  DoubleStream readValues(String prefix) throws InterruptedException {
    return readPage("/metrics")
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
  }

  double countRecords(String outcome) throws InterruptedException {
    return readValues("mailrun_kafka_records_total{outcome=\"" + outcome + "\"").sum();
  }

  private String readPage(String path) throws InterruptedException {
    try {
      String address = addressSource.findAddress();
      if (address == null) {
        return "";
      }
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + address + path))
              .timeout(Duration.ofSeconds(30))
              .build();
      HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    } catch (IOException e) {
      return "";
    }
  }
}
