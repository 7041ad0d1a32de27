package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.PayloadCodec;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets {@code Payload.needs_current_codec}. As an introspector, it notes the first class that 0.3.0
 * may write in another form, so a process without such a class compares no value.
 */
public final class VersionDependence extends NopAnnotationIntrospector
    implements CodecRules.CurrentIntrospector {
  private static final long serialVersionUID = 1;

  private static final List<Class<? extends Annotation>> JACKSON_3_ANNOTATIONS =
      Stream.of("JsonSerialize", "JsonNaming", "EnumNaming")
          .map(name -> Jackson3Guard.findClass(Jackson3Guard.PACKAGE_NAME + "." + name))
          .filter(Objects::nonNull)
          .<Class<? extends Annotation>>map(type -> type.asSubclass(Annotation.class))
          .toList();

  private static volatile boolean hasDependentClass;

  VersionDependence() {}

  /** Jackson asks this about every class and property for which it creates a serializer. */
  @Override
  public @Nullable Object findSerializer(Annotated annotated) {
    inspectDeclaration(annotated);
    return null;
  }

  @Override
  public @Nullable Object findKeySerializer(Annotated annotated) {
    inspectDeclaration(annotated);
    return null;
  }

  private static void inspectDeclaration(Annotated annotated) {
    if (JACKSON_3_ANNOTATIONS.stream().anyMatch(annotated::hasAnnotation)
        || isDependentClass(annotated.getRawType())
        || (annotated instanceof AnnotatedMember member
            && isDependentClass(member.getDeclaringClass()))) {
      hasDependentClass = true;
    }
  }

  private static boolean isDependentClass(Class<?> type) {
    return KotlinClasses.isKotlinClass(type)
        || JsonNullables.isJsonNullable(type)
        || Jackson3Guard.isSelfSerializing(type);
  }

  /**
   * Returns {@code payload}, which the current rules wrote for {@code value}, with the mark if a
   * reader with the rules of 0.3.0 would get another value than from a sender of 0.3.0.
   */
  public static Payload markPayload(
      PayloadCodec codec, @Nullable Object value, Type type, Payload payload) {
    return !hasDependentClass
            || value == null
            || value instanceof byte[]
            || value instanceof EncodedValue
            || Payloads.isExactType(codec, value.getClass())
            || ThreadRules.callWithRules(
                SharedValues.RELEASE_3_RULES, () -> isReadAlike(codec, value, type, payload))
        ? payload
        : payload.toBuilder().setNeedsCurrentCodec(true).build();
  }

  private static boolean isReadAlike(PayloadCodec codec, Object value, Type type, Payload payload) {
    try {
      Payload earlierPayload = Payloads.encode(codec, value, type);
      if (earlierPayload.equals(payload)) {
        return true;
      }
      // The order of the fields may differ, or the codec may add a random value, as a cipher does.
      Type readType = type == Object.class ? value.getClass() : type;
      return ObjectGraphs.areIdentical(
          codec.decode(Payloads.toEncodedValue(earlierPayload), readType),
          codec.decode(Payloads.toEncodedValue(payload), readType));
    } catch (IOException | RuntimeException | LinkageError e) {
      return false;
    }
  }
}
