package dev.mailrun.sdk.internal.codec;

import java.lang.reflect.Member;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the {@link KotlinClass} of a class. It loads Kotlin's classes only for one of Kotlin. */
final class KotlinClasses {
  private record Result(@Nullable KotlinClass description, @Nullable Throwable failure) {}

  private static final ClassValue<Result> RESULTS =
      new ClassValue<>() {
        @Override
        protected Result computeValue(Class<?> type) {
          try {
            return new Result(
                isKotlinClass(type) ? KotlinMetadataReader.readClass(type) : null, null);
          } catch (RuntimeException | LinkageError e) {
            return new Result(null, e);
          }
        }
      };

  private KotlinClasses() {}

  static boolean isKotlinClass(Class<?> type) {
    return Arrays.stream(type.getAnnotations())
        .anyMatch(annotation -> annotation.annotationType().getName().equals("kotlin.Metadata"));
  }

  /** Returns null unless {@code type} is a Kotlin class whose metadata is readable. */
  static @Nullable KotlinClass findClass(Class<?> type) {
    return RESULTS.get(type).description();
  }

  static boolean hasKind(@Nullable Class<?> type, KotlinClass.Kind kind) {
    KotlinClass description = type == null ? null : findClass(type);
    return description != null && description.kind() == kind;
  }

  /** Returns null unless {@code member} is the field or an accessor of a Kotlin property. */
  static KotlinClass.@Nullable Property findProperty(Member member) {
    KotlinClass owner = findClass(member.getDeclaringClass());
    return owner == null ? null : owner.findProperty(member);
  }

  /** Returns null unless {@code member} is a constructor of a Kotlin class. */
  static KotlinClass.@Nullable Creator findCreator(Member member) {
    KotlinClass owner = findClass(member.getDeclaringClass());
    return owner == null ? null : owner.findCreator(member);
  }

  static void refuseUnreadableClass(Class<?> type) {
    Throwable failure = RESULTS.get(type).failure();
    if (failure != null) {
      throw new UnsupportedClassException(
          type,
          "its Kotlin metadata is unreadable ("
              + failure
              + "). The class loader of the SDK needs kotlin-stdlib 1.9 or later");
    }
  }
}
