package dev.mailrun.sdk.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.JacksonCodec;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A generic class may send a decimal only where the reader can declare its type. */
class GenericDecimalTest {
  private static final BigDecimal AMOUNT = new BigDecimal("19.90");

  record Envelope<T>(T body, Map<String, Object> attributes) {}

  record Pair<A, B>(A first, B second) {}

  record Nested<T>(List<Pair<T, Object>> pairs) {}

  record Keyed<K>(Map<K, Object> values) {}

  record Containers<T>(Optional<List<? extends T>> items, Map.Entry<String, T> entry) {}

  record Chain<T extends Number>(T value, Optional<Chain<T>> next) {}

  static class Base<T> {
    public T value;
  }

  static final class Typed<T> extends Base<T> {}

  static final class Untyped<T> extends Base<Object> {
    public List<T> tags = List.of();
  }

  static List<Object> listChangedValues() {
    return List.of(
        new Envelope<>("text", Map.of("amount", AMOUNT)),
        new Envelope<>(new Envelope<>("text", Map.of("amount", AMOUNT)), Map.of()),
        new Nested<>(List.of(new Pair<String, Object>("text", AMOUNT))),
        new Keyed<>(Map.of("amount", AMOUNT)),
        setAmount(new Untyped<String>()));
  }

  static List<Object> listDeclarableValues() {
    return List.of(
        new Envelope<>(AMOUNT, Map.of("count", 1)),
        new Envelope<>(Map.of("amounts", List.of(AMOUNT)), Map.of()),
        new Envelope<>(new Pair<>(AMOUNT, AMOUNT), Map.of()),
        new Nested<>(List.of(new Pair<BigDecimal, Object>(AMOUNT, "text"))),
        new Containers<>(Optional.of(List.of(AMOUNT)), Map.entry("amount", AMOUNT)),
        new Chain<>(AMOUNT, Optional.of(new Chain<>(AMOUNT, Optional.empty()))),
        setAmount(new Typed<BigDecimal>()));
  }

  @ParameterizedTest
  @MethodSource("listChangedValues")
  void refusesADecimalThatNoTypeVariableReaches(Object value) {
    assertThat(Payloads.findTransferDifference(JacksonCodec.DEFAULT, value))
        .contains("changes from java.math.BigDecimal");
  }

  @ParameterizedTest
  @MethodSource("listDeclarableValues")
  void acceptsADecimalWhoseTypeIsAVariable(Object value) {
    assertThat(Payloads.findTransferDifference(JacksonCodec.DEFAULT, value)).isNull();
  }

  private static Object setAmount(Base<? super BigDecimal> owner) {
    owner.value = AMOUNT;
    return owner;
  }
}
