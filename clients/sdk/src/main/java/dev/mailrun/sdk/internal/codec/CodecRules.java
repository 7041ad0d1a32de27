package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.cfg.MapperConfigBase;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one encoding or decoding. A mapper's configuration carries them as an attribute.
 *
 * @param version a {@link CodecVersion} from {@link CodecVersion#FIRST_STRICT}
 * @param earlierShapes maps the classes that {@link ValueShapes} refuses, for a generation that an
 *     earlier release began. If it is null, they are refused
 */
public record CodecRules(int version, @Nullable EarlierShapes earlierShapes) {
  public static final CodecRules CURRENT = new CodecRules(CodecVersion.CURRENT, null);

  /** Assigns the properties that have only a getter, in a class with unmapped fields. */
  public interface EarlierShapes {
    /** Returns null to ignore the JSON of {@code property}. */
    @Nullable PropertyMutator findMutator(
        BeanDescription description, BeanPropertyDefinition property);
  }

  /**
   * Marks an annotation introspector that the versions before {@link CodecVersion#CURRENT} lack.
   */
  interface CurrentIntrospector {}

  static CodecRules of(MapperConfig<?> config) {
    return config.getAttributes().getAttribute(CodecRules.class) instanceof CodecRules rules
        ? rules
        : CURRENT;
  }

  static boolean isFirstStrict(MapperConfig<?> config) {
    return of(config).version == CodecVersion.FIRST_STRICT;
  }

  static boolean hasCurrentVersion(MapperConfig<?> config) {
    return of(config).version == CodecVersion.CURRENT;
  }

  /** Returns {@code config}, which has the {@link #CURRENT} rules, with these rules. */
  <C extends MapperConfigBase<?, C>> C applyTo(C config) {
    C marked = config.withAttribute(CodecRules.class, this);
    return version == CodecVersion.CURRENT
        ? marked
        : removeIntrospectors(marked, CurrentIntrospector.class);
  }

  static <C extends MapperConfigBase<?, C>> C removeIntrospectors(C config, Class<?> type) {
    return config.with(
        config.getAnnotationIntrospector().allIntrospectors().stream()
            .filter(introspector -> !type.isInstance(introspector))
            .reduce(AnnotationIntrospector::pair)
            .orElseGet(AnnotationIntrospector::nopInstance));
  }
}
