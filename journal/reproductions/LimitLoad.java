import com.sun.net.httpserver.HttpServer;
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.*;
import dev.mailrun.sdk.workflow.*;
import java.net.*;
import java.net.http.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Books runs with a mock carrier that allows 50 calls in any second, on a running `mailrun dev`.
 *
 * <p>java -cp 'lib/*' journal/reproductions/LimitLoad.java RUN_COUNT PER_SECOND COUNT SECONDS
 *
 * <p>0 omits a limit. Unless PER_SECOND is 0 or 50, a step only records its start. With COUNT it
 * lasts 100 ms.
 */
void main(String[] arguments) throws Exception {
  int runCount = Integer.parseInt(arguments[0]);
  int perSecond = Integer.parseInt(arguments[1]);
  int count = Integer.parseInt(arguments[2]);
  long maxNanos = Duration.ofSeconds(Long.parseLong(arguments[3])).toNanos();
  boolean callsCarrier = count == 0 && (perSecond == 0 || perSecond == 50);

  var acceptedNanos = new ArrayDeque<Long>();
  var carrier = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
  carrier.createContext("/", exchange -> {
    long nowNanos = System.nanoTime();
    acceptedNanos.removeIf(time -> nowNanos - time >= 1_000_000_000);
    exchange.sendResponseHeaders(acceptedNanos.size() < 50 && acceptedNanos.add(nowNanos) ? 200 : 429, -1);
    exchange.close();
  });
  carrier.start();
  var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + carrier.getAddress().getPort())).build();

  String name = "carrier-" + System.nanoTime();
  StepOptions rated = perSecond == 0 ? StepOptions.DEFAULT : StepOptions.DEFAULT.withRateLimit(name, perSecond);
  StepOptions options = count == 0 ? rated : rated.withConcurrencyLimit(name, count);
  List<long[]> starts = Collections.synchronizedList(new ArrayList<>());
  var bookedCount = new AtomicInteger();
  var activeCount = new AtomicInteger();
  var maxActiveCount = new AtomicInteger();
  var workflow = WorkflowDefinition.of(name, Integer.class, (context, index) ->
      context.step("book", Integer.class, options, step -> {
        starts.add(new long[] {System.nanoTime(), index});
        if (callsCarrier && http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() != 200) {
          throw new IllegalStateException("429");
        }
        if (count > 0) {
          maxActiveCount.accumulateAndGet(activeCount.incrementAndGet(), Math::max);
          Thread.sleep(100);
          activeCount.decrementAndGet();
        }
        return bookedCount.incrementAndGet();
      }));
  var connection = ConnectionOptions.of(List.of("127.0.0.1:7421", "127.0.0.1:7431", "127.0.0.1:7441"));
  for (int index = 0; index < 2; index++) {
    Worker.builder(connection).workerId("w" + index).buildId("1").register(workflow).start();
  }
  var client = MailrunClient.builder(connection).build();
  long beginNanos = System.nanoTime();
  int acceptedCount = 0;
  for (; acceptedCount < runCount && System.nanoTime() - beginNanos < maxNanos; acceptedCount++) {
    var answer = client.startAsync(name + "-" + acceptedCount, name, acceptedCount);
    if (acceptedCount % 1000 == 999) {
      answer.exceptionally(_ -> null).join();
    }
  }
  System.out.printf("started %d runs in %.1f s%n", acceptedCount, (System.nanoTime() - beginNanos) / 1e9);
  while (bookedCount.get() < runCount && System.nanoTime() - beginNanos < maxNanos) {
    Thread.sleep(20);
  }
  double seconds = (System.nanoTime() - beginNanos) / 1e9;
  List<long[]> sorted = new ArrayList<>(starts);
  sorted.sort(Comparator.comparingLong(start -> start[0]));
  int maxPerSecond = 0;
  long maxDisplacement = 0;
  int[] countsBySecond = new int[(int) seconds + 2];
  for (int last = 0, first = 0; last < sorted.size(); last++) {
    while (sorted.get(last)[0] - sorted.get(first)[0] > 1_000_000_000) {
      first++;
    }
    maxPerSecond = Math.max(maxPerSecond, last - first + 1);
    maxDisplacement = Math.max(maxDisplacement, Math.abs(sorted.get(last)[1] - last));
    countsBySecond[(int) ((sorted.get(last)[0] - beginNanos) / 1_000_000_000)]++;
  }
  System.out.printf(
      "%d booked in %.1f s with %d calls; at most %d in a second, %d at a time, %d ranks displaced%n%s%n",
      bookedCount.get(), seconds, sorted.size(), maxPerSecond, maxActiveCount.get(), maxDisplacement,
      Arrays.toString(countsBySecond));
  System.exit(0);
}
