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

  /**
   * Returns the first page with the items of all pages, and the token of the last.
   *
   * @param identityFields the fields in which all pages of one list agree
   */
  JsonNode readPages(ApiClient client, ApiRequest request, String field, String... identityFields)
      throws IOException, InterruptedException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be at least 1, but is " + limit);
    }
    ArrayNode items = ApiClient.createObject().arrayNode();
    String token = pageToken;
    ObjectNode firstPage = null;
    do {
      ApiRequest pageRequest =
          request.withParameter("pageSize", limit - items.size()).withParameter("pageToken", token);
      var page = (ObjectNode) client.call(pageRequest);
      firstPage = firstPage == null ? page : firstPage;
      requireSameIdentity(firstPage, page, identityFields);
      page.path(field).forEach(items::add);
      token = page.path("nextPageToken").textValue();
    } while (token != null && items.size() < limit);
    return firstPage.put("nextPageToken", token).set(field, items);
  }

  static JsonNode readAllPages(
      ApiClient client, ApiRequest request, String field, String... identityFields)
      throws IOException, InterruptedException {
    var reader = new PageReader();
    reader.limit = Integer.MAX_VALUE;
    return reader.readPages(client, request, field, identityFields);
  }

  private static void requireSameIdentity(JsonNode firstPage, JsonNode page, String... fields) {
    for (String field : fields) {
      if (!firstPage.path(field).equals(page.path(field))) {
        throw new ApiException(
            ApiClient.createObject()
                .put("status", 503)
                .put("code", "unavailable")
                .put("detail", "The " + field + " changed between two pages; repeat the command"));
      }
    }
  }

  static void printContinuation(JsonNode answer, PrintWriter output) {
    if (answer.hasNonNull("nextPageToken")) {
      output.println("More may follow: --page-token " + answer.path("nextPageToken").asText());
    }
  }
}
