package dev.mailrun.engine.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.FieldVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldVersionsTest {
  @ParameterizedTest
  @CsvSource({
    "4, send { name: \"a\" }",
    "4, commit { key_scheme: KEY_SCHEME_INHERITED_POSITION }",
    "4, complete_delivery { child_answers {} child_answers { result { renewed_stamp: 5 } } }",
    "4, purge { scanned_for_upgrades: true }",
    "4, commit { entries {} entries { marker { kind: 300 } } }",
    "5, commit { entries {} entries { marker { kind: 800 } } }"
  })
  void commandIsSupportedFromTheVersionOfItsNewestField(int version, String text)
      throws TextFormat.ParseException {
    Command command = TextFormat.parse(text, Command.class);

    assertThat(FieldVersions.isSupported(command, version - 1)).isFalse();
    assertThat(FieldVersions.isSupported(command, version)).isTrue();
  }

  @Test
  void unknownFieldIsNotSupportedAtAReleasedVersion() {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    Command.Builder command = Command.newBuilder();
    command
        .getFailTaskBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field).build());

    assertThat(FieldVersions.isSupported(command.build(), 4)).isFalse();
  }
}
