package dev.mailrun.bench.load;

import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.SendResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** An interface of the cluster through which events are sent. */
public interface Sender {
  /** The future fails if the outcome is unknown. It completes on an I/O thread. */
  CompletableFuture<SendResult> send(Event.Content content);

  /** Also reports the Retry-After of the answer, in seconds, before the future completes. */
  default CompletableFuture<SendResult> send(Event.Content content, IntConsumer onRetryAfter) {
    return send(content);
  }

  /** Returns the number of sends so far that waited in this process for a free connection. */
  default long getQueuedCount() {
    return 0;
  }

  static Sender usingSdk(MailrunClient client) {
    return content -> {
      KeyTarget target = content.target();
      ReferenceId referenceId = ReferenceId.of(content.referenceId());
      return target == null
          ? client.sendAsync(content.runId(), content.key(), content.payload(), referenceId)
          : client
              .sendToKeyAsync(
                  target.key(), content.key(), content.payload(), referenceId, IfUnclaimed.BUFFER)
              .thenApply(target::convertResult);
    };
  }
}
