package dev.mailrun.bench;

import static java.util.Objects.requireNonNull;

import dev.mailrun.bench.load.BenchException;
import dev.mailrun.bench.load.HttpSender;
import dev.mailrun.bench.load.Sender;
import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.KeyUse;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.SavedState;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.bench.report.LocalNodeMeter;
import dev.mailrun.bench.report.Report;
import dev.mailrun.bench.report.Summary;
import dev.mailrun.bench.report.UsageMeter;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.MailrunClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code mailrun bench}. Progress goes to stderr and the report to stdout. */
@Command(
    name = "bench",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Send open-loop load to the example workflows, and check every answer and run.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Every answer and every run was right.",
      "1:An answer or a run was wrong.",
      "2:An option is invalid.",
      "3:The benchmark or the check could not be completed."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final int EXIT_WRONG_ANSWER = 1;
  private static final int EXIT_INCOMPLETE = 3;

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private LoadOptions load = new LoadOptions();
  @Mixin private PreloadOptions preload = new PreloadOptions();

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to wait without progress for answers or handlers (default: 60s).")
  private Duration timeout = Duration.ofSeconds(60);

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean json;

  @Option(
      names = "--state-file",
      paramLabel = "FILE",
      description = "Save what was acknowledged, for --verify-only.")
  private @Nullable Path stateFile;

  @Option(names = "--verify-only", description = "Only check the runs of --state-file again.")
  private boolean verifyOnly;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Only combine the --json reports of several shards.")
  private List<Path> mergedFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    preload.validate(load, cluster.dataDirectories);
    if (preload.preloads) {
      load.validate();
      preload
          .preloadRuns(load, cluster.dataDirectories, spec.commandLine().getErr())
          .write(requireNonNull(preload.manifestFile));
      return 0;
    }
    Summary summary = mergedFiles.isEmpty() ? measureCluster() : Report.mergeFiles(mergedFiles);
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      new Report(summary).printJson(output);
    } else {
      new Report(summary).printText(output);
    }
    output.flush();
    if (summary.getCount("check.wrongAnswers") > 0) {
      return EXIT_WRONG_ANSWER;
    }
    return summary.getCount("check.unchecked") > 0 ? EXIT_INCOMPLETE : 0;
  }

  private Summary measureCluster() throws IOException {
    PreloadManifest manifest = readManifest();
    validateOptions();
    var findings = new Findings();
    var summary = new Summary();
    try (MailrunClient client = cluster.createClient()) {
      var context =
          new Benchmark.Context(
              client, timeout, spec.commandLine().getErr(), findings, summary, manifest);
      if (verifyOnly && stateFile != null) {
        Benchmark.verifyState(context, SavedState.read(stateFile));
      } else {
        runBenchmark(context);
      }
    } catch (BenchException e) {
      findings.addIncompleteCheck("all runs", String.valueOf(e.getMessage()));
    }
    summary.addCount("check.wrongAnswers", findings.getWrongAnswerCount());
    summary.addCount("check.unchecked", findings.getIncompleteCheckCount());
    summary.addFindings(findings.getExamples());
    return summary;
  }

  /** Lets the manifest, if there is one, replace the options that describe the runs. */
  private @Nullable PreloadManifest readManifest() throws IOException {
    if (preload.manifestFile == null) {
      return null;
    }
    PreloadManifest manifest = PreloadManifest.read(preload.manifestFile);
    if (load.keyUse == KeyUse.SEND) {
      throw new IllegalArgumentException(
          "--keys send excludes --manifest, because preloaded runs hold no key");
    }
    if (load.shardCount > 1 && manifest.kind() == WorkloadKind.SHORT) {
      throw new IllegalArgumentException("--shards excludes a --manifest of the workload short");
    }
    load.payloadSize = manifest.workload().payloads().meanSize();
    load.kind = manifest.kind();
    load.liveRunCount = manifest.workload().preloadedRunCount();
    return manifest;
  }

  private void validateOptions() {
    load.validate();
    LoadOptions.requireRange("--http-threads", cluster.httpThreadCount, 1, 256);
    LoadOptions.requireRange("--http-connections", cluster.httpConnectionCount, 1, 100_000);
    LoadOptions.requireRange("--http-batch", cluster.httpBatchSize, 0, Limits.MAX_BATCH_EVENTS);
    if (cluster.httpBatchSize > 0 && !(usesHttp() && hasJsonPayloads())) {
      throw new IllegalArgumentException(
          "--http-batch requires --interface http, and --json-payloads for the workload short");
    }
    if (load.kind == WorkloadKind.WEBHOOK && cluster.access.getCaFile() == null) {
      throw new IllegalArgumentException("--workload webhook uses TLS, and requires --ca-file");
    }
    if (verifyOnly && stateFile == null) {
      throw new IllegalArgumentException("--verify-only requires --state-file");
    }
  }

  private boolean usesHttp() {
    return cluster.sendInterface == null
        ? load.kind == WorkloadKind.WEBHOOK
        : cluster.sendInterface == ClusterOptions.Interface.http;
  }

  private boolean hasJsonPayloads() {
    return load.jsonPayloads || load.kind != WorkloadKind.SHORT;
  }

  private void runBenchmark(Benchmark.Context context) throws IOException {
    try (var http =
        new HttpSender(
            cluster.createHttpOptions(),
            cluster.httpThreadCount,
            cluster.httpConnectionCount,
            hasJsonPayloads())) {
      http.setKeepAlive(!cluster.closesHttpConnections);
      Sender sender = usesHttp() ? http : Sender.usingSdk(context.client());
      if (cluster.httpBatchSize > 0) {
        sender = http.createBatchSender(cluster.httpBatchSize);
      }
      UsageMeter serverCpu =
          cluster.serverPids.isEmpty()
              ? UsageMeter.ofMetrics(() -> http.fetchFromAllNodes("/metrics"))
              : UsageMeter.ofProcesses(cluster.serverPids);
      var meters = new HashMap<>(UsageMeter.ofDisks(cluster.diskStatFiles));
      meters.put("cpu.servers", serverCpu);
      meters.put("cpu.workers", UsageMeter.ofProcesses(cluster.workerPids));
      new Benchmark(context, load, sender)
          .run(meters, new LocalNodeMeter(cluster.serverPids, cluster.dataDirectories), stateFile);
    }
  }
}
