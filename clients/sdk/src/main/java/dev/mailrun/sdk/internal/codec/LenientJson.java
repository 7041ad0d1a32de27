package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decoding rules of {@link CodecVersion#LENIENT}, whose workers record no decoding errors. */
public final class LenientJson {
  private static final PayloadCodec ORIGINAL = new JacksonCodec(createMapperBuilder().build());

  /**
   * Returns the values of those rules for a payload that strict decoding also accepts. They differ
   * only in that a missing {@code Optional}, which a deploy may have added, is empty and not null.
   */
  public static final PayloadCodec CODEC =
      new JacksonCodec(
          createMapperBuilder()
              .addModules(
                  new Jdk8Module(),
                  new SimpleModule().setDeserializerModifier(new EmptyOptionals()))
              .build());

  private LenientJson() {}

  /** Returns the error that a worker with these rules gets for {@code payload}, or null. */
  public static @Nullable PayloadDecodeException findError(Payload payload, TypeToken<?> type) {
    try {
      if (!payload.getData().isEmpty()) {
        var unused = Payloads.decode(ORIGINAL, payload, type);
      }
      return null;
    } catch (PayloadDecodeException e) {
      return e;
    }
  }

  private static JsonMapper.Builder createMapperBuilder() {
    return JsonMapper.builder()
        .addModule(new JavaTimeModule())
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE);
  }

  /** Covers fields and setters. {@link Jdk8Module} covers the parameters of creators. */
  private static final class EmptyOptionals extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config,
        BeanDescription description,
        BeanDeserializerBuilder builder) {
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
}
