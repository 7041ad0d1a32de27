package dev.mailrun.cluster;

import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminResponse;

/** Builds the response to a refused command. */
public final class AdminErrors {
  private AdminErrors() {}

  public static AdminResponse createError(AdminError.Code code, String message) {
    return AdminResponse.newBuilder()
        .setError(AdminError.newBuilder().setCode(code).setMessage(message))
        .build();
  }
}
