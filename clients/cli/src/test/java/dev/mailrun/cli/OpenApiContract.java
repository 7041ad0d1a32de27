package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Checks answers against the OpenAPI document, in which an undocumented field is an error. */
final class OpenApiContract {
  private final JsonNode document;
  private final ObjectNode definitions;
  private final Set<String> uncheckedOperations;

  OpenApiContract(String yaml) throws IOException {
    document = new YAMLMapper().readTree(yaml.replace("#/components/schemas/", "#/$defs/"));
    definitions = (ObjectNode) document.at("/components/schemas");
    for (JsonNode schema : definitions) {
      ((ObjectNode) schema).put("additionalProperties", false);
    }
    uncheckedOperations = new HashSet<>(document.findValuesAsText("operationId"));
  }

  Set<String> getUncheckedOperations() {
    return uncheckedOperations;
  }

  /** The status must be documented for the operation itself, and not only by its default. */
  void check(TestHttp.Reply reply, int expectedStatus) {
    HttpRequest request = reply.response().request();
    assertThat(reply.status()).as("%s: %s", request, reply.text()).isEqualTo(expectedStatus);
    JsonNode operation = findOperation(request);
    uncheckedOperations.remove(operation.path("operationId").asText());
    JsonNode response = operation.at("/responses/" + reply.status());
    if (response.has("$ref")) {
      response = document.at(response.path("$ref").asText().substring(1));
    }
    String mediaType =
        reply.response().headers().firstValue("Content-Type").orElseThrow().split(";", 2)[0];
    JsonNode content = response.path("content");
    assertThat(content.has(mediaType) || content.has("*/*"))
        .as("%s documents %s", request, mediaType)
        .isTrue();
    if (content.path(mediaType).has("schema")) {
      ObjectNode schema = content.path(mediaType).path("schema").deepCopy();
      schema.set("$defs", definitions);
      SchemaRegistry registry =
          SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
      assertThat(registry.getSchema(schema).validate(reply.json())).as(reply.text()).isEmpty();
    }
  }

  private JsonNode findOperation(HttpRequest request) {
    for (Map.Entry<String, JsonNode> path : document.path("paths").properties()) {
      JsonNode operation = path.getValue().get(request.method().toLowerCase(Locale.ROOT));
      if (operation != null
          && request.uri().getRawPath().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]+"))) {
        return operation;
      }
    }
    throw new AssertionError(request + " is not documented");
  }
}
