package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.IgnorePropertiesUtil;
import java.time.Duration;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a mapper writes one property.
 *
 * @param precision the result of {@link FormatPrecision#computePrecision}
 * @param timeZone null if the property has the mapper's time zone
 * @param mayBeOmitted whether a {@link JsonInclude} omits some values
 * @param isConverted whether an annotation converts the value or its elements, or omits elements
 * @param isOmitted whether an annotation omits every value
 * @param omittedNames tests whether an annotation omits a property of the value or of its elements
 */
record PropertyMapping(
    String name,
    AnnotatedMember accessor,
    Duration precision,
    @Nullable TimeZone timeZone,
    boolean mayBeOmitted,
    boolean isConverted,
    boolean isOmitted,
    Predicate<String> omittedNames) {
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
    Set<String> ignoredNames = annotations.findPropertyIgnoralByName(config, accessor).getIgnored();
    Set<String> includedNames =
        annotations.findPropertyInclusionByName(config, accessor).getIncluded();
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
            || annotations.findSerializationContentConverter(accessor) != null,
        isOmitted(config, owner, property),
        name -> IgnorePropertiesUtil.shouldIgnore(name, ignoredNames, includedNames));
  }

  private static boolean isOmitted(
      SerializationConfig config, BeanDescription owner, BeanPropertyDefinition property) {
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    AnnotationIntrospector.ReferenceProperty reference = property.findReferenceType();
    Set<String> includedNames =
        annotations.findPropertyInclusionByName(config, owner.getClassInfo()).getIncluded();
    BeanDescription valueClass =
        config.introspectClassAnnotations(property.getAccessor().getType());
    return (reference != null && reference.isBackReference())
        || (includedNames != null && !includedNames.contains(property.getName()))
        || Boolean.TRUE.equals(annotations.isIgnorableType(valueClass.getClassInfo()));
  }

  private static boolean omitsValues(JsonInclude.Include inclusion) {
    return inclusion != JsonInclude.Include.ALWAYS && inclusion != JsonInclude.Include.USE_DEFAULTS;
  }
}
