package dev.mailrun.verification.order;

import dev.mailrun.sdk.MailrunClient;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The real or simulated surroundings of the clients of orders. */
public interface OrderEnvironment {
  MailrunClient getClient();

  RandomGenerator getRandom();

  /** Returns true time, in epoch milliseconds. */
  long getTimeMillis();

  void sleep(Duration duration) throws InterruptedException;

  /** Returns for how long a client repeats one request, or waits for one state. */
  Duration getTimeout();
}
