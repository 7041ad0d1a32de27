package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Joins the pages of a list, up to a limit, into one document of the same form. */
final class PageReader {
  @Option(names = "--limit", paramLabel = "N", description = "The most items. Default: 1000.")
  private int limit = 1_000;

  @Option(names = "--page-token", paramLabel = "TOKEN", description = "Continue an earlier list.")
  private @Nullable String pageToken;

  JsonNode readPages(ApiClient client, ApiRequest request, String field)
      throws IOException, InterruptedException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be at least 1, but is " + limit);
    }
    ArrayNode items = ApiClient.createObject().arrayNode();
    String token = pageToken;
    ObjectNode page;
    do {
      ApiRequest pageRequest =
          request.withParameter("pageSize", limit - items.size()).withParameter("pageToken", token);
      page = (ObjectNode) client.call(pageRequest);
      page.path(field).forEach(items::add);
      token = page.path("nextPageToken").textValue();
    } while (token != null && items.size() < limit);
    return page.set(field, items);
  }

  static JsonNode readAllPages(ApiClient client, ApiRequest request, String field)
      throws IOException, InterruptedException {
    var reader = new PageReader();
    reader.limit = Integer.MAX_VALUE;
    return reader.readPages(client, request, field);
  }

  static void printContinuation(JsonNode answer, PrintWriter output) {
    if (answer.hasNonNull("nextPageToken")) {
      output.println("More may follow: --page-token " + answer.path("nextPageToken").asText());
    }
  }
}
