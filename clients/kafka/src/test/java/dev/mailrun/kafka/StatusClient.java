package dev.mailrun.kafka;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.stream.DoubleStream;

/** Reads the metrics and the health of the connector at {@code address}. */
record StatusClient(String address) {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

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
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + path))
            .timeout(Duration.ofSeconds(30))
            .build();
    try {
      HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    } catch (IOException e) {
      return "";
    }
  }
}
