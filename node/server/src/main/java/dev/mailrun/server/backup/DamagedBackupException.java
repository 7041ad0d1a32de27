package dev.mailrun.server.backup;

import java.io.IOException;

/** An object of a backup is missing or corrupt, so that a retry cannot succeed. */
public final class DamagedBackupException extends IOException {
  private static final long serialVersionUID = 1;

  final String objectName;

  DamagedBackupException(String objectName, String damage) {
    super("The object " + objectName + " " + damage);
    this.objectName = objectName;
  }
}
