package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.Converter;
import java.lang.reflect.Type;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A Jackson converter that applies {@code function}. */
record FunctionConverter(
    Type inputType, Type outputType, Function<Object, @Nullable Object> function)
    implements Converter<Object, Object> {
  @Override
  public @Nullable Object convert(Object value) {
    return function.apply(value);
  }

  @Override
  public JavaType getInputType(TypeFactory factory) {
    return factory.constructType(inputType);
  }

  @Override
  public JavaType getOutputType(TypeFactory factory) {
    return factory.constructType(outputType);
  }
}
