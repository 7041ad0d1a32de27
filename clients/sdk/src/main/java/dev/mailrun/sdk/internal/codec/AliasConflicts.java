package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that has different values under two names of one property, of which Jackson
 * would keep the later. Equal values are read once, because a sender may write both names during a
 * rename, and so does a writer that maps a Kotlin class by its fields and getters. A class without
 * aliases keeps its deserializer.
 */
final class AliasConflicts extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    if (!CodecRules.hasCurrentVersion(config)
        || !(unwrapDeserializer(standard) instanceof BeanDeserializerBase bean)) {
      return standard;
    }
    Map<String, String> namesByAlias = new HashMap<>();
    for (var properties = bean.properties(); properties.hasNext(); ) {
      SettableBeanProperty property = properties.next();
      for (PropertyName alias : property.findAliases(config)) {
        namesByAlias.put(alias.getSimpleName(), property.getName());
      }
    }
    bean.properties().forEachRemaining(property -> namesByAlias.remove(property.getName()));
    return namesByAlias.isEmpty() ? standard : new CheckingDeserializer(standard, namesByAlias);
  }

  private static JsonDeserializer<?> unwrapDeserializer(JsonDeserializer<?> deserializer) {
    return deserializer instanceof DelegatingDeserializer wrapper
        ? unwrapDeserializer(wrapper.getDelegatee())
        : deserializer;
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient Map<String, String> namesByAlias;

    /** Has every key of the properties with an alias. */
    private final transient Map<String, String> namesByKey;

    CheckingDeserializer(JsonDeserializer<?> standard, Map<String, String> namesByAlias) {
      super(standard);
      this.namesByAlias = namesByAlias;
      this.namesByKey =
          unwrapDeserializer(standard) instanceof BeanDeserializerBase bean
                  && bean.isCaseInsensitive()
              ? new TreeMap<>(String.CASE_INSENSITIVE_ORDER)
              : new HashMap<>();
      namesByKey.putAll(namesByAlias);
      namesByAlias.values().forEach(name -> namesByKey.put(name, name));
    }

    @Override
    protected JsonDeserializer<Object> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, namesByAlias);
    }

    /** Jackson renames the properties, but not their aliases. */
    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
      Map<String, String> renamed = new HashMap<>(namesByAlias);
      renamed.replaceAll((alias, name) -> transformer.transform(name));
      return new CheckingDeserializer(_delegatee.unwrappingDeserializer(transformer), renamed);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return super.deserialize(wrapParser(parser), context);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context, Object target)
        throws IOException {
      return super.deserialize(wrapParser(parser), context, target);
    }

    private JsonParser wrapParser(JsonParser parser) throws IOException {
      if (!parser.hasToken(JsonToken.START_OBJECT) && !parser.hasToken(JsonToken.FIELD_NAME)) {
        return parser;
      }
      var checkingParser = new CheckingParser(parser, handledType(), namesByKey);
      checkingParser.beginField();
      return checkingParser;
    }
  }

  /** A key, and the digest of its value's tokens. */
  private static final class Field {
    final String key;
    final MessageDigest digest;
    private byte @Nullable [] hash;

    Field(String key, MessageDigest digest) {
      this.key = key;
      this.digest = digest;
    }

    /** Finishes the digest, which only a repeated field needs. */
    byte[] getHash() {
      if (hash == null) {
        hash = digest.digest();
      }
      return hash;
    }
  }

  /**
   * Checks the keys of one object, which {@code source} has already entered. It keeps digests,
   * because copies of nested values would take the payload's size for each level.
   */
  private static final class CheckingParser extends TokenByTokenParser {
    private final Class<?> type;
    private final Map<String, String> namesByKey;
    private final Map<String, Field> fieldsByName = new HashMap<>();

    /** Null inside the value of a property without an alias. */
    private @Nullable MessageDigest valueDigest;

    private int depth;

    CheckingParser(JsonParser source, Class<?> type, Map<String, String> namesByKey) {
      super(source);
      this.type = type;
      this.namesByKey = namesByKey;
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
      JsonToken token = delegate.nextToken();
      depth += getDepthChange(token);
      if (depth > 0 || (depth == 0 && token != JsonToken.FIELD_NAME)) {
        addTokenToDigest();
      } else {
        beginField();
      }
      return currentToken();
    }

    /** Skips the repeated fields from the current key on, and begins the digest of the next. */
    void beginField() throws IOException {
      valueDigest = null;
      while (depth == 0 && hasToken(JsonToken.FIELD_NAME)) {
        String name = namesByKey.get(currentName());
        if (name == null) {
          return;
        }
        var field = new Field(currentName(), createDigest());
        valueDigest = field.digest;
        Field first = fieldsByName.putIfAbsent(name, field);
        if (first == null) {
          return;
        }
        nextToken();
        skipChildren();
        requireEqualValues(name, first, field);
        valueDigest = null;
        depth += getDepthChange(delegate.nextToken());
      }
    }

    private void addTokenToDigest() throws IOException {
      if (valueDigest != null && hasCurrentToken()) {
        String text = getText();
        var bytes = ByteBuffer.allocate(2 * Integer.BYTES + text.length() * Character.BYTES);
        bytes.putInt(currentTokenId()).putInt(text.length()).asCharBuffer().put(text);
        valueDigest.update(bytes.array());
      }
    }

    private void requireEqualValues(String name, Field first, Field second) throws IOException {
      if (!MessageDigest.isEqual(first.getHash(), second.getHash())) {
        String message =
            "the keys %s and %s name the same field, and have different values"
                .formatted(first.key, second.key);
        var error = MismatchedInputException.from(this, type, message);
        error.prependPath(type, name);
        throw error;
      }
    }

    private static MessageDigest createDigest() {
      try {
        return MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException("the JVM lacks SHA-256", e);
      }
    }
  }
}
