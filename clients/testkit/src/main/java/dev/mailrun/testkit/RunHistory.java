package dev.mailrun.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.sdk.internal.codec.JsonFactories;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A run with its input and all entries of its current generation. The JSON form is the part of
 * {@code mailrun history --export} that holds the exact protobuf bytes.
 */
record RunHistory(RunDescription run, List<HistoryEntry> entries) {
  private static final int EXPORT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper(JsonFactories.createBuilder().build());

  /** Throws {@link IllegalArgumentException} if {@code json} is not a complete export. */
  static RunHistory parseJson(String json) {
    try {
      JsonNode export = MAPPER.readTree(json);
      if (export.path("exportVersion").asInt() != EXPORT_VERSION) {
        throw new IllegalArgumentException(
            "Expected the output of `mailrun history --export`, with exportVersion "
                + EXPORT_VERSION);
      }
      RunDescription run = RunDescription.parseFrom(readBytes(export, "encodedRun"));
      List<HistoryEntry> entries = new ArrayList<>();
      for (JsonNode entry : export.path("entries")) {
        entries.add(HistoryEntry.parseFrom(readBytes(entry, "encoded")));
      }
      if (entries.size() < run.getHistoryLength()) {
        throw new IllegalArgumentException(
            "The export has %d of the %d history entries"
                .formatted(entries.size(), run.getHistoryLength()));
      }
      return new RunHistory(run, entries);
    } catch (IOException e) {
      throw new IllegalArgumentException("The export is malformed: " + e.getMessage(), e);
    }
  }

  String toJson() {
    ObjectNode export =
        MAPPER
            .createObjectNode()
            .put("exportVersion", EXPORT_VERSION)
            .put("encodedRun", run.toByteArray());
    ArrayNode encodedEntries = export.putArray("entries");
    entries.forEach(entry -> encodedEntries.addObject().put("encoded", entry.toByteArray()));
    return export.toPrettyString();
  }

  private static byte[] readBytes(JsonNode object, String field) throws IOException {
    byte[] bytes = object.path(field).binaryValue();
    if (bytes == null) {
      throw new IOException("field " + field + " is missing");
    }
    return bytes;
  }
}
