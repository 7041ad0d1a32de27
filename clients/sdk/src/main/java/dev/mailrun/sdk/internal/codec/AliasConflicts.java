package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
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
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that has a property under two names, of which the codec has added one: the Java
 * name under Jackson 3's {@code @JsonNaming}, or one of {@link ForeignNames}. Jackson would keep
 * the later value. A {@code @JsonAlias} has Jackson's behavior, because a sender may write both
 * names during a rename.
 */
final class AliasConflicts extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    JsonDeserializer<?> innermost = standard;
    while (innermost instanceof DelegatingDeserializer wrapper) {
      innermost = wrapper.getDelegatee();
    }
    if (!CodecRules.hasCurrentVersion(config)
        || !(innermost instanceof BeanDeserializerBase bean)) {
      return standard;
    }
    Map<String, String> namesByAlias = new HashMap<>();
    for (var properties = bean.properties(); properties.hasNext(); ) {
      SettableBeanProperty property = properties.next();
      if (property.getMember() != null) {
        listAddedAliases(config, property.getMember())
            .forEach(alias -> namesByAlias.put(alias.getSimpleName(), property.getName()));
      }
    }
    bean.properties().forEachRemaining(property -> namesByAlias.remove(property.getName()));
    return namesByAlias.isEmpty() ? standard : new CheckingDeserializer(standard, namesByAlias);
  }

  private static List<PropertyName> listAddedAliases(
      DeserializationConfig config, AnnotatedMember member) {
    for (AnnotationIntrospector source : config.getAnnotationIntrospector().allIntrospectors()) {
      List<PropertyName> aliases = source.findPropertyAliases(member);
      if (aliases != null) {
        // A writer that maps a Kotlin class by its fields and getters can write both names.
        return source instanceof CodecRules.CurrentIntrospector
                && !(source instanceof KotlinIntrospector)
            ? aliases
            : List.of();
      }
    }
    return List.of();
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient Map<String, String> namesByAlias;

    CheckingDeserializer(JsonDeserializer<?> standard, Map<String, String> namesByAlias) {
      super(standard);
      this.namesByAlias = namesByAlias;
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
      var checkingParser = new CheckingParser(parser, handledType(), namesByAlias);
      checkingParser.checkKey();
      return checkingParser;
    }
  }

  /** Checks the keys of one object, which {@code source} has already entered. */
  private static final class CheckingParser extends JsonParserDelegate {
    private final Class<?> type;
    private final Map<String, String> namesByAlias;
    private final Map<String, String> keysByName = new HashMap<>();
    private int depth;

    CheckingParser(JsonParser source, Class<?> type, Map<String, String> namesByAlias) {
      super(source);
      this.type = type;
      this.namesByAlias = namesByAlias;
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
      JsonToken token = delegate.nextToken();
      if (token != null && token.isStructStart()) {
        depth++;
      } else if (token != null && token.isStructEnd()) {
        depth--;
      }
      checkKey();
      return token;
    }

    @Override
    public @Nullable JsonToken nextValue() throws IOException {
      JsonToken token = nextToken();
      return token == JsonToken.FIELD_NAME ? nextToken() : token;
    }

    @Override
    public JsonParser skipChildren() throws IOException {
      if (hasToken(JsonToken.START_OBJECT) || hasToken(JsonToken.START_ARRAY)) {
        depth--;
      }
      return super.skipChildren();
    }

    void checkKey() throws IOException {
      if (depth != 0 || !hasToken(JsonToken.FIELD_NAME)) {
        return;
      }
      String key = currentName();
      String name = namesByAlias.getOrDefault(key, key);
      String earlierKey = keysByName.putIfAbsent(name, key);
      if (earlierKey != null && !earlierKey.equals(key)) {
        var error =
            MismatchedInputException.from(
                this, type, "the keys " + earlierKey + " and " + key + " name the same field");
        error.prependPath(type, name);
        throw error;
      }
    }
  }
}
