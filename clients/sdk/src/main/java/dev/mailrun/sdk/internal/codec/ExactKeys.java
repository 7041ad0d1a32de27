package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.NullValueProvider;
import com.fasterxml.jackson.databind.deser.std.MapDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;

/** Refuses a map key that its JDK type cannot hold, or that is an earlier key in another form. */
final class ExactKeys extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    Class<?> keyType = type.getKeyType().getRawClass();
    return standard.getClass() == MapDeserializer.class
            && (ClassUtil.isJDKClass(keyType) || CodecRules.hasCurrentVersion(config))
            && !keyType.isAssignableFrom(String.class)
            && !CodecRules.isFirstStrict(config)
        ? new CheckingDeserializer((MapDeserializer) standard)
        : standard;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    return Set.of(Byte.class, Float.class, Double.class).contains(type.getRawClass())
            && StrictJson.isBuiltIn(standard)
            && !CodecRules.isFirstStrict(config)
        ? new NumberKeyDeserializer(standard)
        : standard;
  }

  private static final class NumberKeyDeserializer extends KeyDeserializer {
    private final KeyDeserializer standard;

    NumberKeyDeserializer(KeyDeserializer standard) {
      this.standard = standard;
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) throws IOException {
      Object key = standard.deserializeKey(text, context);
      if (!ExactNumbers.isExact(text, key)) {
        context.reportInputMismatch(
            Map.class, "%s cannot hold the key %.40s", key.getClass().getName(), text);
      }
      return key;
    }
  }

  private static final class CheckingDeserializer extends MapDeserializer {
    private static final long serialVersionUID = 1;

    CheckingDeserializer(MapDeserializer standard) {
      super(standard);
    }

    @Override
    protected MapDeserializer withResolved(
        KeyDeserializer keys,
        TypeDeserializer valueTypes,
        JsonDeserializer<?> values,
        NullValueProvider nulls,
        Set<String> ignoredNames,
        Set<String> includedNames) {
      return new CheckingDeserializer(
          super.withResolved(keys, valueTypes, values, nulls, ignoredNames, includedNames));
    }

    @Override
    public Map<Object, Object> deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      boolean isSorted =
          SortedMap.class.isAssignableFrom(getMapClass())
              && getValueType().getKeyType().isTypeOrSubTypeOf(Comparable.class);
      var keys =
          new CheckingKeyDeserializer(
              _keyDeserializer, isSorted ? new TreeSet<>() : new HashSet<>());
      return super.withResolved(
              keys,
              _valueTypeDeserializer,
              _valueDeserializer,
              _nullProvider,
              _ignorableProperties,
              _includableProperties)
          .deserialize(parser, context);
    }
  }

  /** Reads the keys of one map. */
  private static final class CheckingKeyDeserializer extends KeyDeserializer {
    private final KeyDeserializer standard;
    private final Set<Object> earlierKeys;

    CheckingKeyDeserializer(KeyDeserializer standard, Set<Object> earlierKeys) {
      this.standard = standard;
      this.earlierKeys = earlierKeys;
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) throws IOException {
      Object key = standard.deserializeKey(text, context);
      if (!earlierKeys.add(key)) {
        context.reportInputMismatch(Map.class, "the key %.40s equals an earlier key", text);
      }
      return key;
    }
  }
}
