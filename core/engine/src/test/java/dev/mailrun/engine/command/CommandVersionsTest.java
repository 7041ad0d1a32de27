package dev.mailrun.engine.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import dev.mailrun.protocol.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandVersionsTest {
  @ParameterizedTest
  @CsvSource({
    "1, send { name: \"a\" delivery_stamp: 5 }",
    "1, fail_task { park: true step_started: true }",
    "2, set_timeout_hold { held: true }",
    "2, commit { key_scheme: KEY_SCHEME_OCCURRENCE }",
    "3, commit { key_scheme: KEY_SCHEME_INHERITED_POSITION }",
    "3, send { remaining_forward_count: 1 delivery_stamp: 5 }",
    "3, start { instance_id: 1 delivery_stamp: 5 }",
    "3, purge { swept_end_slot: 1 }",
    "3, complete_delivery { child_answers {} child_answers { result { renewed_stamp: 5 } } }"
  })
  void commandIsSupportedFromTheVersionOfItsNewestField(int version, String text)
      throws TextFormat.ParseException {
    Command command = TextFormat.parse(text, Command.class);

    assertThat(CommandVersions.isSupported(command, version - 1)).isFalse();
    assertThat(CommandVersions.isSupported(command, version)).isTrue();
  }

  @Test
  void unknownFieldIsNotSupportedAtAReleasedVersion() {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    Command.Builder command = Command.newBuilder();
    command
        .getFailTaskBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field).build());

    assertThat(CommandVersions.isSupported(command.build(), 2)).isFalse();
  }
}
