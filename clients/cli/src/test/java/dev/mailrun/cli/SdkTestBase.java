package dev.mailrun.cli;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import org.junit.jupiter.api.AfterAll;

/** A cluster and an SDK client for all tests of a class, whose {@code @BeforeAll} connects them. */
abstract class SdkTestBase {
  static TestCluster cluster;
  static MailrunClient client;

  static void connectClient(TestCluster startedCluster) {
    cluster = startedCluster;
    client = MailrunClient.builder(createConnection()).requestTimeout(TestCluster.TIMEOUT).build();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  static ConnectionOptions createConnection() {
    return ConnectionOptions.of(cluster.getClientAddresses());
  }

  static WorkflowDefinition<Integer> define(String name, Workflow<Integer, ?> handler) {
    return WorkflowDefinition.of(name, Integer.class, handler);
  }

  static <T> T awaitResult(String runId, Class<T> type) throws Exception {
    return client.awaitResult(runId, type, TestCluster.TIMEOUT);
  }
}
