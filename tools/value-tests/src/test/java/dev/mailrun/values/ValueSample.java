package dev.mailrun.values;

import dev.mailrun.sdk.TypeToken;

/** A value of an ordinary class, and the JSON that another program sends for it. */
public record ValueSample<T>(TypeToken<T> type, T value, String json) {
  public static <T> ValueSample<T> of(Class<T> type, T value, String json) {
    return new ValueSample<>(TypeToken.of(type), value, json);
  }

  @Override
  public String toString() {
    return type + " " + json;
  }
}
