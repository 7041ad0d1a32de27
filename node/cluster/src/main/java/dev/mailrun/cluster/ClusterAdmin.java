package dev.mailrun.cluster;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import java.util.function.Consumer;

/** Executes operators' commands, on any node. Confined to the loop. */
public interface ClusterAdmin {
  /** Starts {@code request}. {@code onResponse} runs exactly once, on the loop, within 30 s. */
  void execute(AdminRequest request, Consumer<AdminResponse> onResponse);
}
