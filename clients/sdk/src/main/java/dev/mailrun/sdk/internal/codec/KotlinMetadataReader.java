package dev.mailrun.sdk.internal.codec;

import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import kotlin.metadata.Attributes;
import kotlin.metadata.KmClass;
import kotlin.metadata.KmClassifier;
import kotlin.metadata.KmConstructor;
import kotlin.metadata.KmProperty;
import kotlin.metadata.KmType;
import kotlin.metadata.jvm.JvmExtensionsKt;
import kotlin.metadata.jvm.JvmMemberSignature;
import kotlin.metadata.jvm.JvmMethodSignature;
import kotlin.metadata.jvm.KotlinClassMetadata;
import org.jspecify.annotations.Nullable;

/** Reads the annotation {@code kotlin.Metadata}. It is the only class that links to Kotlin. */
final class KotlinMetadataReader {
  private static final String MARKER_CLASS_NAME = "kotlin.jvm.internal.DefaultConstructorMarker";

  private final Class<?> type;

  private KotlinMetadataReader(Class<?> type) {
    this.type = type;
  }

  /** Returns null for a file facade or a lambda. */
  static @Nullable KotlinClass readClass(Class<?> type) {
    kotlin.Metadata metadata =
        Objects.requireNonNull(
            type.getAnnotation(kotlin.Metadata.class),
            "kotlin.Metadata is from another class loader");
    // Only the lenient mode accepts the metadata of later compilers.
    return KotlinClassMetadata.readLenient(metadata) instanceof KotlinClassMetadata.Class parsed
        ? new KotlinMetadataReader(type).convertClass(parsed.getKmClass())
        : null;
  }

  private KotlinClass convertClass(KmClass source) {
    KotlinClass.Kind kind =
        switch (Attributes.getKind(source)) {
          case OBJECT, COMPANION_OBJECT -> KotlinClass.Kind.OBJECT;
          default ->
              Attributes.isValue(source)
                  ? KotlinClass.Kind.VALUE_CLASS
                  : Attributes.isData(source)
                      ? KotlinClass.Kind.DATA_CLASS
                      : KotlinClass.Kind.CLASS;
        };
    return new KotlinClass(
        kind,
        source.getProperties().stream()
            .filter(property -> property.getReceiverParameterType() == null)
            .map(this::convertProperty)
            .toList(),
        source.getConstructors().stream()
            .flatMap(constructor -> Stream.ofNullable(convertConstructor(constructor)))
            .toList(),
        source.getSealedSubclasses().stream()
            .<Class<?>>flatMap(name -> Stream.ofNullable(loadClass(name)))
            .toList());
  }

  private KotlinClass.Property convertProperty(KmProperty source) {
    return new KotlinClass.Property(
        source.getName(),
        convertType(source.getReturnType()),
        Attributes.isLateinit(source),
        Attributes.isDelegated(source) ? null : getName(JvmExtensionsKt.getFieldSignature(source)),
        getName(JvmExtensionsKt.getGetterSignature(source)),
        getName(JvmExtensionsKt.getSetterSignature(source)));
  }

  private static @Nullable String getName(@Nullable JvmMemberSignature signature) {
    return signature == null ? null : signature.getName();
  }

  /**
   * Returns null if the JVM's constructor has other parameters, as for an inner class or an enum.
   */
  private KotlinClass.@Nullable Creator convertConstructor(KmConstructor source) {
    JvmMethodSignature signature = JvmExtensionsKt.getSignature(source);
    if (signature == null || !signature.getName().equals("<init>")) {
      return null;
    }
    MethodType declared =
        MethodType.fromMethodDescriptorString(signature.getDescriptor(), type.getClassLoader());
    int count = source.getValueParameters().size();
    boolean hasMarker =
        declared.parameterCount() == count + 1
            && declared.lastParameterType().getName().equals(MARKER_CLASS_NAME);
    if (declared.parameterCount() != count && !hasMarker) {
      return null;
    }
    try {
      return new KotlinClass.Creator(
          type.getDeclaredConstructor(Arrays.copyOf(declared.parameterArray(), count)),
          type.getDeclaredConstructor(declared.parameterArray()),
          !Attributes.isSecondary(source),
          source.getValueParameters().stream()
              .map(
                  parameter ->
                      new KotlinClass.CreatorParameter(
                          parameter.getName(),
                          convertType(parameter.getType()),
                          Attributes.getDeclaresDefaultValue(parameter)))
              .toList());
    } catch (NoSuchMethodException e) {
      // A shrinker has removed the constructor.
      return null;
    }
  }

  /** A null {@code source} is a star projection. */
  private KotlinClass.DeclaredType convertType(@Nullable KmType source) {
    if (source == null) {
      return new KotlinClass.DeclaredType(true, false, null, null, "kotlin/Any", List.of());
    }
    boolean isNullable = Attributes.isNullable(source);
    if (!(source.getClassifier() instanceof KmClassifier.Class classifier)) {
      return new KotlinClass.DeclaredType(true, isNullable, null, null, null, List.of());
    }
    String name = classifier.getName();
    List<KotlinClass.DeclaredType> arguments =
        source.getArguments().stream().map(argument -> convertType(argument.getType())).toList();
    return source.getFlexibleTypeUpperBound() != null
        ? new KotlinClass.DeclaredType(true, isNullable, null, null, name, arguments)
        : new KotlinClass.DeclaredType(
            isNullable,
            isNullable,
            loadClass(name),
            arguments.isEmpty() ? null : arguments.getLast(),
            name,
            arguments);
  }

  /** Converts a name such as {@code shop/Order.Line}. A local class has a leading period. */
  private @Nullable Class<?> loadClass(String name) {
    try {
      return Class.forName(
          name.replaceFirst("^\\.", "").replace('.', '$').replace('/', '.'),
          false,
          type.getClassLoader());
    } catch (ClassNotFoundException | LinkageError e) {
      return null;
    }
  }
}
