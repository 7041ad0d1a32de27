package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a missing {@code Optional} of a field or setter empty, for a mapper that is not strict.
 * Jackson's Jdk8Module covers the parameters of creators.
 */
public final class EmptyOptionals extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    List<SettableBeanProperty> properties = new ArrayList<>();
    builder.getProperties().forEachRemaining(properties::add);
    for (int index = 0; index < properties.size(); index++) {
      SettableBeanProperty property = properties.get(index);
      if (!(property instanceof CreatorProperty)
          && RequiredFields.OPTIONAL_TYPES.contains(property.getType().getRawClass())) {
        builder.addOrReplaceProperty(
            new FieldTrackingDeserializer.Property(property, index, false), true);
      }
    }
    return builder;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    return RequiredFields.addChecks(standard, List.of());
  }
}
