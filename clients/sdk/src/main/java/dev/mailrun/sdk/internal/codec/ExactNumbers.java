package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.ReferenceType;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the numbers that Jackson changes under every setting: those with more digits than a
 * {@code double} or {@code float} holds, and 128 to 255 as a {@code byte}.
 */
final class ExactNumbers extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Every decimal of this many digits survives the conversion to a double and back. */
  private static final int EXACT_DOUBLE_DIGITS = 15;

  private static final Set<Class<?>> CHECKED_TYPES =
      Set.of(
          double.class,
          Double.class,
          OptionalDouble.class,
          float.class,
          Float.class,
          byte.class,
          Byte.class);

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    return CHECKED_TYPES.contains(description.getBeanClass()) && StrictJson.isBuiltIn(standard)
        ? new CheckingDeserializer(standard)
        : standard;
  }

  @Override
  public JsonDeserializer<?> modifyReferenceDeserializer(
      DeserializationConfig config,
      ReferenceType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    return modifyDeserializer(config, description, standard);
  }

  @Override
  public JsonDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    return (type.hasRawClass(double[].class) || type.hasRawClass(float[].class))
            && StrictJson.isBuiltIn(standard)
        ? new CheckingDeserializer(standard)
        : standard;
  }

  static boolean isExact(String text, @Nullable Object value) {
    return switch (value) {
      case Byte number -> number >= 0 || text.contains("-");
      case OptionalDouble number -> number.isEmpty() || isExact(text, number.getAsDouble());
      case Double unused when text.length() <= EXACT_DOUBLE_DIGITS && !hasExponent(text) -> true;
      case Number number -> hasSameDigits(text.strip(), number);
      case null, default -> true;
    };
  }

  private static boolean hasExponent(String text) {
    return text.indexOf('e') >= 0 || text.indexOf('E') >= 0;
  }

  /** Accepts the shortest decimal of {@code number}, and its exact value at any precision. */
  private static boolean hasSameDigits(String text, Number number) {
    if (!Double.isFinite(number.doubleValue())) {
      return !Character.isDigit(text.charAt(text.length() - 1));
    }
    BigDecimal written = NumberInput.parseBigDecimal(text, true);
    var precision = new MathContext(written.precision(), RoundingMode.HALF_EVEN);
    return written.compareTo(new BigDecimal(number.toString())) == 0
        || written.compareTo(new BigDecimal(number.doubleValue(), precision)) == 0;
  }

  /** Reads a fraction of no declared type as a Double if that is exact, or else as a BigDecimal. */
  static final class UntypedDeserializer extends JsonDeserializer<Number> {
    @Override
    public Number deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
        return (Number)
            NumberDeserializers.NumberDeserializer.instance.deserialize(parser, context);
      }
      String text = parser.getText();
      Number number = Double.valueOf(text);
      return isExact(text, number) ? number : NumberInput.parseBigDecimal(text, true);
    }
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    CheckingDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (handledType().isArray() && parser.isExpectedStartArrayToken()) {
        return readArray(parser, context, handledType().getComponentType());
      }
      String text = parser.getText();
      Object value = super.deserialize(parser, context);
      return isExact(text, value)
          ? value
          : context.reportInputMismatch(
              this, "%s cannot hold the number %.40s", handledType().getName(), text);
    }

    private static Object readArray(
        JsonParser parser, DeserializationContext context, Class<?> elementType)
        throws IOException {
      JsonDeserializer<?> elementDeserializer =
          context.findRootValueDeserializer(context.constructType(elementType));
      List<Object> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(elementDeserializer.deserialize(parser, context));
      }
      Object array = Array.newInstance(elementType, elements.size());
      for (int index = 0; index < elements.size(); index++) {
        Array.set(array, index, elements.get(index));
      }
      return array;
    }
  }
}
