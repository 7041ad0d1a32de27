package dev.mailrun.engine.item;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Items of a run in memory, above those of another instance that it leaves unchanged. */
public final class ItemOverlay extends RunItems {
  private final @Nullable RunItems base;

  /** By the kind and the suffix of each key, like all maps here. Null stands for no item. */
  private final Map<ByteString, @Nullable ByteString> changes = new HashMap<>();

  private final Map<ByteString, @Nullable ByteString> baseValues = new HashMap<>();

  private ItemOverlay(RunItems original, @Nullable RunItems base) {
    super(original);
    this.base = base;
  }

  public static ItemOverlay createAbove(RunItems base) {
    return new ItemOverlay(base, base);
  }

  /** Returns an instance without items, for the run of {@code original}. */
  public static ItemOverlay createEmpty(RunItems original) {
    return new ItemOverlay(original, null);
  }

  /** Returns a live view, in no defined order. */
  public Map<ByteString, @Nullable ByteString> getChanges() {
    return changes;
  }

  /** Returns the keys of {@link #getChanges} in ascending order. */
  public List<ByteString> listChangedKeys() {
    if (changes.isEmpty()) {
      return List.of();
    }
    // The comparator of ByteString allocates two iterators for each comparison.
    return changes.keySet().stream()
        .map(ByteString::toByteArray)
        .sorted(Arrays::compareUnsigned)
        .map(UnsafeByteOperations::unsafeWrap)
        .toList();
  }

  /** Reads each item of the base at most once. */
  public @Nullable ByteString findBaseValue(ByteString key) {
    if (base != null && !baseValues.containsKey(key)) {
      baseValues.put(key, base.readValue(decodeKind(key), decodeSuffix(key)));
    }
    return baseValues.get(key);
  }

  /** Applies the changes to {@code target}. */
  public void writeChanges(RunItems target) {
    changes.forEach(
        (key, value) ->
            target.writeValue(
                decodeKind(key), decodeSuffix(key), value == null ? null : value.toByteArray()));
  }

  public static Kind decodeKind(ByteString key) {
    return requireNonNull(findKind(key.byteAt(0)), "an archived item has an unknown kind");
  }

  @Override
  @Nullable ByteString readValue(Kind kind, byte[] suffix) {
    ByteString key = joinKey(kind, suffix);
    return changes.containsKey(key) ? changes.get(key) : findBaseValue(key);
  }

  @Override
  void writeValue(Kind kind, byte[] suffix, byte @Nullable [] value) {
    changes.put(
        joinKey(kind, suffix), value == null ? null : UnsafeByteOperations.unsafeWrap(value));
  }

  private static ByteString joinKey(Kind kind, byte[] suffix) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(1 + suffix.length).put(kind.formatId).put(suffix).array());
  }

  private static byte[] decodeSuffix(ByteString key) {
    return key.substring(1).toByteArray();
  }
}
