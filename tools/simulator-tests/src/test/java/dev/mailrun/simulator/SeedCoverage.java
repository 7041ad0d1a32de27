package dev.mailrun.simulator;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.migration.log.EarlierVersions;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.host.ReplicaHost;
import dev.mailrun.server.Node;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jacoco.agent.rt.RT;
import org.jacoco.core.analysis.Analyzer;
import org.jacoco.core.analysis.CoverageBuilder;
import org.jacoco.core.analysis.IClassCoverage;
import org.jacoco.core.analysis.IMethodCoverage;
import org.jacoco.core.tools.ExecFileLoader;

/** Finds the methods that decide answers but were not executed, through the JaCoCo agent. */
final class SeedCoverage {
  private static final Path EXEMPTIONS = Path.of("src/test/unreached-methods.txt");
  private static final List<Class<?>> MODULES =
      List.of(
          PartitionEngine.class,
          EarlierVersions.class,
          RaftNode.class,
          ReplicaHost.class,
          ClusterMember.class,
          Node.class);
  private static final Pattern PACKAGES =
      Pattern.compile(
          "dev/mailrun/(engine|migration/record|raft|replication|cluster/time|server/(partition|dispatch|scheduling))/.*");

  private SeedCoverage() {}

  static void resetCoverage() {
    RT.getAgent().reset();
  }

  /** Returns each {@code Class.method} that has no exemption and did not run since the reset. */
  static SortedSet<String> listUnreachedMethods() throws IOException, URISyntaxException {
    Pattern exemptions =
        Pattern.compile(
            Files.readAllLines(EXEMPTIONS).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .collect(Collectors.joining("|")));
    SortedSet<String> names = new TreeSet<>();
    for (IClassCoverage type : analyzeModules().getClasses()) {
      if (!PACKAGES.matcher(type.getName()).matches() || isGenerated(type)) {
        continue;
      }
      String className = type.getName().substring(type.getPackageName().length() + 1);
      for (IMethodCoverage method : type.getMethods()) {
        if (method.getMethodCounter().getCoveredCount() == 0) {
          names.add(className.replace('$', '.') + "." + method.getName());
        }
      }
    }
    names.removeIf(exemptions.asMatchPredicate());
    return names;
  }

  private static CoverageBuilder analyzeModules() throws IOException, URISyntaxException {
    var executionData = new ExecFileLoader();
    executionData.load(new ByteArrayInputStream(RT.getAgent().getExecutionData(false)));
    var coverage = new CoverageBuilder();
    var analyzer = new Analyzer(executionData.getExecutionDataStore(), coverage);
    for (Class<?> module : MODULES) {
      analyzer.analyzeAll(
          new File(module.getProtectionDomain().getCodeSource().getLocation().toURI()));
    }
    return coverage;
  }

  private static boolean isGenerated(IClassCoverage type) {
    String module = Path.of(type.getPackageName()).getName(2).toString();
    Path source = Path.of(module, "src/main/java", type.getPackageName(), type.getSourceFileName());
    return !Files.exists(Path.of("../../core").resolve(source))
        && !Files.exists(Path.of("../../node").resolve(source));
  }
}
