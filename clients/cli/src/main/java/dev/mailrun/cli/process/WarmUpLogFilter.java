package dev.mailrun.cli.process;

import dev.mailrun.server.WarmUp;
import java.io.PrintStream;

/** Drops the log of the temporary node of a {@link WarmUp}, which would read as the real node's. */
final class WarmUpLogFilter extends PrintStream {
  WarmUpLogFilter(PrintStream target) {
    super(target, true, target.charset());
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (!WarmUp.isCurrentThread()) {
      super.write(bytes, offset, length);
    }
  }
}
