package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;

/** Assigns a property that has only a getter, after the other properties of its object. */
public interface PropertyMutator {
  /** Gives {@code property} of {@code bean} the value in {@code json}. */
  void assignValue(
      DeserializationContext context, SettableBeanProperty property, Object bean, TokenBuffer json)
      throws IOException;

  /** Is called instead of {@link #assignValue} if the JSON lacks the property. */
  default void handleAbsence() {}
}
