package dev.mailrun.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.ClusterMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrubNumberTest {
  @Test
  void requiredScrubChangesTheMapOnceAndKeepsTheRevision() {
    GroupReport.Builder report = GroupReport.newBuilder();
    report.getSettingsBuilder().setRequiredScrubNumber(1);
    List<GroupReport> reports = List.of(report.build(), GroupReport.getDefaultInstance());

    ClusterMap map = SettingsEdits.applyReports(ClusterMap.getDefaultInstance(), reports);

    assertThat(map.getSettings().getScrubNumber()).isEqualTo(1);
    assertThat(map.getSettings().getRevision()).isZero();
    assertThat(SettingsEdits.applyReports(map, reports)).isSameAs(map);
  }
}
