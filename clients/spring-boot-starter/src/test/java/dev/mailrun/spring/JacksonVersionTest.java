package dev.mailrun.spring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.util.VersionUtil;
import org.junit.jupiter.api.Test;

final class JacksonVersionTest {
  @Test
  void versionOfAnEarlySpringBootReleaseIsRefusedWithItsRemedy() {
    var version = VersionUtil.parseVersion("2.20.1", "", "");

    assertThatThrownBy(() -> MailrunAutoConfiguration.checkJacksonVersion(version))
        .hasMessageContainingAll("2.21 or later", "2.20.1", "jackson-2-bom.version");
  }
}
