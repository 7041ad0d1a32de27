package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

/** {@code mailrun backups}. */
@Command(description = "List the backups in the nodes' backup-location that can be restored.")
public final class BackupsCommand extends ClientCommand {
  static final ApiRequest LIST = ApiRequest.of("GET", "v1", "stored-backups");

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return client.call(LIST);
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    new Columns()
        .addField("CLUSTER", "clusterId")
        .addField("BACKUP", "backupId")
        .addTime("WINDOW START", "windowStart")
        .addTime("WINDOW END", "windowEnd")
        .printRows(output, answer.path("backups"));
  }
}
