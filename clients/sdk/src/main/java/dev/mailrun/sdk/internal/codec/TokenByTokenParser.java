package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A wrapper that advances only by {@link #nextToken}, so that an override sees every token. */
abstract class TokenByTokenParser extends JsonParserDelegate {
  TokenByTokenParser(JsonParser source) {
    super(source);
  }

  @Override
  public final @Nullable JsonToken nextValue() throws IOException {
    JsonToken token = nextToken();
    return token == JsonToken.FIELD_NAME ? nextToken() : token;
  }

  @Override
  public final JsonParser skipChildren() throws IOException {
    int openCount = getDepthChange(currentToken());
    while (openCount > 0 && nextToken() != null) {
      openCount += getDepthChange(currentToken());
    }
    return this;
  }

  static int getDepthChange(@Nullable JsonToken token) {
    if (token == null) {
      return 0;
    }
    return token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
  }
}
