package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.deser.std.TokenBufferDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fills a collection or map that has only a getter, after the other properties are set. Jackson's
 * USE_GETTERS_AS_SETTERS would append to initial elements, and would fail on a derived collection
 * or lose the elements of a copied one.
 */
final class SetterlessCollections {
  private SetterlessCollections() {}

  /** Returns a property that buffers its JSON, or null if {@code definition} is a derived value. */
  static @Nullable SettableBeanProperty createProperty(
      DeserializationConfig config,
      BeanDescription description,
      BeanPropertyDefinition definition) {
    if (CodecVersion.isFirstStrict(config) || !definition.hasGetter()) {
      return null;
    }
    Class<?> type = definition.getGetter().getRawType();
    if (!(Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
        || !hasUnmappedField(description)) {
      return null;
    }
    definition.getGetter().fixAccess(true);
    return new SetterlessProperty(
            definition,
            config.constructType(TokenBuffer.class),
            null,
            description.getClassAnnotations(),
            definition.getGetter())
        .withValueDeserializer(new TokenBufferDeserializer());
  }

  static void fillCollection(
      DeserializationContext context, SettableBeanProperty property, Object bean, TokenBuffer json)
      throws IOException {
    try (JsonParser parser = json.asParserOnFirstToken()) {
      Object target = property.getMember().getValue(bean);
      if (isStored(property, bean, target)) {
        Object elements =
            context.readPropertyValue(parser, property, property.getMember().getType());
        if (!elements.equals(target)) {
          replaceElements(target, elements);
        }
      } else if (context.readValue(parser, JsonNode.class).size() != countElements(target)) {
        throw createError(context, property);
      }
    } catch (UnsupportedOperationException e) {
      throw JsonMappingException.wrapWithPath(
          createError(context, property), bean, property.getName());
    } catch (IOException | IllegalArgumentException e) {
      throw JsonMappingException.wrapWithPath(e, bean, property.getName());
    }
  }

  private static boolean hasUnmappedField(BeanDescription description) {
    return InstanceFields.listDeclared(description.getBeanClass()).stream()
        .filter(field -> !InstanceFields.isExcluded(field))
        .anyMatch(
            field ->
                description.findProperties().stream()
                    .filter(property -> property.getMutator() != null)
                    .noneMatch(
                        property -> InstanceFields.hasName(field, property.getInternalName())));
  }

  @SuppressWarnings("ReferenceEquality") // A getter that copies returns a new instance each time.
  private static boolean isStored(
      SettableBeanProperty property, Object bean, @Nullable Object target) {
    return target != null && target == property.getMember().getValue(bean);
  }

  @SuppressWarnings("unchecked") // Both have the getter's type.
  private static void replaceElements(Object target, Object elements) {
    if (target instanceof Map<?, ?> map) {
      map.clear();
      ((Map<Object, Object>) map).putAll((Map<?, ?>) elements);
    } else {
      ((Collection<?>) target).clear();
      ((Collection<Object>) target).addAll((Collection<?>) elements);
    }
  }

  private static int countElements(@Nullable Object container) {
    return switch (container) {
      case Map<?, ?> map -> map.size();
      case Collection<?> collection -> collection.size();
      case null, default -> 0;
    };
  }

  private static JsonMappingException createError(
      DeserializationContext context, SettableBeanProperty property) {
    return MismatchedInputException.from(
        context.getParser(),
        property.getMember().getType(),
        "the property has no setter, and its getter returns no modifiable collection");
  }
}
