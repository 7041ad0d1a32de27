package dev.mailrun.sdk.internal.codec;

import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Keeps a value that one test decodes from parking the run of another. It applies to every test.
 */
public final class SharedSetsReset implements BeforeEachCallback {
  @Override
  public void beforeEach(ExtensionContext context) {
    SharedSets.clearReorderedType();
    SharedValues.clearChangedType();
  }
}
