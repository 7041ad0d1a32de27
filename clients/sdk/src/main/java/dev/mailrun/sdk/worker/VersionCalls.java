package dev.mailrun.sdk.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.VersionRules;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Finds the calls of {@code getVersion} and {@code retireVersion} in one class file. The format is
 * that of chapters 4.4 and 6.5 of the Java Virtual Machine Specification.
 */
final class VersionCalls {
  private static final Set<String> SIGNATURES =
      Set.of("getVersion(Ljava/lang/String;I)I", "retireVersion(Ljava/lang/String;I)V");

  /** An aload or getfield, an ldc or ldc_w whose operand is captured, and a constant int. */
  private static final String CONSTANT_ARGUMENTS =
      "(?s)(?:[\\x2a-\\x2d]|\\x19.|\\xb4..)(?:\\x12(.)|\\x13(..))(?:[\\x04-\\x08]|\\x10.|\\x11..)";

  private record MemberName(int nameIndex, int descriptorIndex) {}

  // The entries of the constant pool, by their indexes.
  private final Map<Integer, String> texts = new HashMap<>();
  private final Map<Integer, Integer> textIndexesByString = new HashMap<>();
  private final Map<Integer, Integer> nameIndexesByInterfaceMethod = new HashMap<>();
  private final Map<Integer, MemberName> memberNames = new HashMap<>();
  private final Set<Integer> handleTargets = new HashSet<>();

  private VersionCalls() {}

  /** A call whose arguments are not constants, or a method reference, may be for any change. */
  static DeclaredChanges findChanges(byte[] classFile) {
    String content = new String(classFile, ISO_8859_1);
    if (!content.contains("getVersion") && !content.contains("retireVersion")) {
      return DeclaredChanges.getDefaultInstance();
    }
    var calls = new VersionCalls();
    try (var input = new DataInputStream(new ByteArrayInputStream(classFile))) {
      calls.readConstantPool(input);
      return calls.findChanges(content.substring(content.length() - input.available()));
    } catch (IOException e) {
      return VersionRules.ALL_CHANGES;
    }
  }

  private void readConstantPool(DataInputStream input) throws IOException {
    input.skipNBytes(8);
    int count = input.readUnsignedShort();
    for (int index = 1; index < count; index++) {
      int tag = input.readUnsignedByte();
      switch (tag) {
        case 1 -> texts.put(index, input.readUTF());
        case 8 -> textIndexesByString.put(index, input.readUnsignedShort());
        case 11 -> nameIndexesByInterfaceMethod.put(index, input.readInt() & 0xFFFF);
        case 12 ->
            memberNames.put(
                index, new MemberName(input.readUnsignedShort(), input.readUnsignedShort()));
        case 15 -> {
          input.skipNBytes(1);
          handleTargets.add(input.readUnsignedShort());
        }
        case 5, 6 -> {
          // A long or a double takes two indexes.
          input.skipNBytes(8);
          index++;
        }
        case 3, 4, 9, 10, 17, 18 -> input.skipNBytes(4);
        case 7, 16, 19, 20 -> input.skipNBytes(2);
        default -> throw new IOException("the constant pool has the unknown tag " + tag);
      }
    }
  }

  private DeclaredChanges findChanges(String code) {
    DeclaredChanges.Builder changes = DeclaredChanges.newBuilder();
    for (var method : nameIndexesByInterfaceMethod.entrySet()) {
      MemberName name = memberNames.get(method.getValue());
      if (name == null
          || !SIGNATURES.contains(
              texts.get(name.nameIndex()) + texts.get(name.descriptorIndex()))) {
        continue;
      }
      int index = method.getKey();
      String invocation = "\\xb9\\x%02x\\x%02x\\x03\\x00".formatted(index >> 8, index & 0xFF);
      List<String> changeIds =
          Pattern.compile(CONSTANT_ARGUMENTS + invocation)
              .matcher(code)
              .results()
              .map(VersionCalls::parseOperand)
              .filter(textIndexesByString::containsKey)
              .map(stringIndex -> texts.getOrDefault(textIndexesByString.get(stringIndex), ""))
              .toList();
      if (handleTargets.contains(index)
          || changeIds.size() < Pattern.compile(invocation).matcher(code).results().count()) {
        return VersionRules.ALL_CHANGES;
      }
      changes.addAllChangeIds(changeIds);
    }
    return changes.build();
  }

  private static int parseOperand(MatchResult match) {
    String operand = match.group(1) == null ? match.group(2) : match.group(1);
    return operand.chars().reduce(0, (high, low) -> high << 8 | low);
  }
}
