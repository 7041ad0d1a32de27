package dev.mailrun.storage.directory;

import dev.mailrun.storage.disk.Disk;
import java.util.List;

/**
 * The operator's confirmation of a data directory whose node is running: an empty file, which the
 * node replaces with its answer. Each start deletes it, so no snapshot or backup carries it to
 * another process. Methods block.
 */
public final class ConfirmationRequest {
  /** The state of a request, and the name of its file. */
  public enum State {
    PENDING("confirm-disk.pending"),
    ACCEPTED("confirm-disk.accepted"),
    REFUSED("confirm-disk.refused");

    private final String path;

    State(String path) {
      this.path = path;
    }
  }

  private final Disk disk;

  public ConfirmationRequest(Disk disk) {
    this.disk = disk;
  }

  public void submit() {
    delete();
    disk.open(State.PENDING.path).close();
  }

  public boolean hasState(State state) {
    return disk.exists(state.path);
  }

  /** Answers a pending request. The operator may have withdrawn it in the meantime. */
  public void answer(boolean accepted) {
    disk.delete(State.PENDING.path);
    disk.open((accepted ? State.ACCEPTED : State.REFUSED).path).close();
  }

  public void delete() {
    List.of(State.values()).forEach(state -> disk.delete(state.path));
  }
}
