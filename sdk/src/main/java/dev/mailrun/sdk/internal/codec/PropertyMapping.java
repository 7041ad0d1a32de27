package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.time.Duration;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * How a mapper writes one property.
 *
 * @param precision the result of {@link FormatPrecision#computePrecision}
 * @param timeZone null if the property has the mapper's time zone
 * @param mayBeOmitted whether a {@link JsonInclude} omits some values
 * @param isConverted whether an annotation converts the value or its elements, or omits elements
 */
record PropertyMapping(
    String name,
    AnnotatedMember accessor,
    Duration precision,
    @Nullable TimeZone timeZone,
    boolean mayBeOmitted,
    boolean isConverted) {
  static PropertyMapping of(
      SerializationConfig config, BeanDescription owner, BeanPropertyDefinition property) {
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    AnnotatedMember accessor = property.getAccessor();
    JsonFormat.Value format =
        config
            .getDefaultPropertyFormat(accessor.getRawType())
            .withOverrides(annotations.findFormat(accessor));
    JsonInclude.Value inclusion =
        owner
            .findPropertyInclusion(
                config.getDefaultInclusion(owner.getBeanClass(), accessor.getRawType()))
            .withOverrides(property.findInclusion());
    return new PropertyMapping(
        property.getName(),
        accessor,
        FormatPrecision.computePrecision(format),
        format.getTimeZone(),
        omitsValues(inclusion.getValueInclusion()),
        (omitsValues(inclusion.getContentInclusion()) && accessor.getType().isMapLikeType())
            || annotations.findSerializer(accessor) != null
            || annotations.findNullSerializer(accessor) != null
            || annotations.findContentSerializer(accessor) != null
            || annotations.findSerializationConverter(accessor) != null
            || annotations.findSerializationContentConverter(accessor) != null);
  }

  private static boolean omitsValues(JsonInclude.Include inclusion) {
    return inclusion != JsonInclude.Include.ALWAYS && inclusion != JsonInclude.Include.USE_DEFAULTS;
  }
}
