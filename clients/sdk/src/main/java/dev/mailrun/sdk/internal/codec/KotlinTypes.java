package dev.mailrun.sdk.internal.codec;

import static java.util.Map.entry;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts a type of Kotlin's metadata, for a member whose JVM signature lacks its arguments. */
final class KotlinTypes {
  private static final Map<String, Class<?>> JVM_CLASSES_BY_NAME =
      Map.ofEntries(
          entry("kotlin/Any", Object.class),
          entry("kotlin/Boolean", Boolean.class),
          entry("kotlin/Byte", Byte.class),
          entry("kotlin/ByteArray", byte[].class),
          entry("kotlin/Char", Character.class),
          entry("kotlin/Double", Double.class),
          entry("kotlin/Float", Float.class),
          entry("kotlin/Int", Integer.class),
          entry("kotlin/Long", Long.class),
          entry("kotlin/Number", Number.class),
          entry("kotlin/Short", Short.class),
          entry("kotlin/String", String.class),
          entry("kotlin/collections/Collection", Collection.class),
          entry("kotlin/collections/List", List.class),
          entry("kotlin/collections/Map", Map.class),
          entry("kotlin/collections/Set", Set.class));

  private KotlinTypes() {}

  /** Returns null if {@code declared} contains a type parameter or an unknown class. */
  static @Nullable JavaType findJavaType(KotlinClass.DeclaredType declared) {
    String name = declared.className();
    Class<?> rawType =
        declared.jvmClass() != null || name == null
            ? declared.jvmClass()
            : JVM_CLASSES_BY_NAME.get(name.replace("/Mutable", "/"));
    if (rawType == null || rawType.getTypeParameters().length != declared.arguments().size()) {
      return null;
    }
    var arguments = new JavaType[declared.arguments().size()];
    for (int index = 0; index < arguments.length; index++) {
      JavaType argument = findJavaType(declared.arguments().get(index));
      if (argument == null) {
        return null;
      }
      arguments[index] = argument;
    }
    return TypeFactory.defaultInstance().constructParametricType(rawType, arguments);
  }
}
