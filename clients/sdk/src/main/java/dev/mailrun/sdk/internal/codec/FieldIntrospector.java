package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.VisibilityChecker;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeResolverBuilder;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes private fields properties, unless their class already maps its state in another way. */
final class FieldIntrospector extends NopAnnotationIntrospector {
  private static final long serialVersionUID = 1;
  private static final Pattern IS_PREFIXED_NAME = Pattern.compile("is\\p{Lu}.*");

  @Override
  public VisibilityChecker<?> findAutoDetectVisibility(
      AnnotatedClass type, VisibilityChecker<?> checker) {
    boolean mapsFields =
        InstanceFields.isAccessible(type.getRawType())
            && !type.getRawType().isRecord()
            && !type.hasAnnotation(JsonAutoDetect.class)
            && !hasCreator(type)
            && !hasPropertyWithoutField(type);
    return mapsFields ? checker.withFieldVisibility(JsonAutoDetect.Visibility.ANY) : checker;
  }

  /** Links a Java field {@code isActive} to its getter {@code isActive()}, as property "active". */
  @Override
  public @Nullable String findImplicitPropertyName(AnnotatedMember member) {
    return isNamedAsItsGetter(member) && !KotlinClasses.isKotlinClass(member.getDeclaringClass())
        ? toBeanName(member.getName().substring(2))
        : null;
  }

  /** Links the accessors of a Kotlin property {@code isActive} to its field, under that name. */
  @Override
  public @Nullable PropertyName findRenameByField(
      MapperConfig<?> config, AnnotatedField field, PropertyName implicitName) {
    // KotlinIntrospector links them by the metadata, which also tells isActive from "active".
    return KotlinIntrospector.isActive(config) && hasFieldNamedAsBean(field)
        ? null
        : findJavaBeanName(field);
  }

  @Override
  public @Nullable List<PropertyName> findPropertyAliases(Annotated member) {
    PropertyName alias = member instanceof AnnotatedField field ? findJavaBeanName(field) : null;
    return alias == null ? null : List.of(alias);
  }

  /**
   * Writes a field {@code eTag} that a creator reads under that name. Jackson would write only its
   * getter, as "etag".
   */
  @Override
  public @Nullable PropertyName findNameForSerialization(Annotated member) {
    if (!(member instanceof AnnotatedField field)
        || field.isTransient()
        || field.hasAnnotation(JsonProperty.class)
        || field.hasAnnotation(JsonIgnore.class)
        || hasIgnoredGetter(field)
        || field.getDeclaringClass().isRecord()
        || field.getName().chars().limit(2).noneMatch(Character::isUpperCase)) {
      return null;
    }
    Class<?> type = field.getDeclaringClass();
    return Stream.<Executable>concat(
                Arrays.stream(type.getDeclaredConstructors()),
                Arrays.stream(type.getDeclaredMethods()))
            .flatMap(creator -> Arrays.stream(creator.getParameters()))
            .map(parameter -> parameter.getAnnotation(JsonProperty.class))
            .anyMatch(property -> property != null && property.value().equals(field.getName()))
        ? PropertyName.USE_DEFAULT
        : null;
  }

  /**
   * Applies the format of a builder's method {@code ETA} to the builder's field {@code ETA} and to
   * the getter {@code getETA}. Jackson names the methods "eta", and does not link them to a field.
   */
  @Override
  public JsonFormat.@Nullable Value findFormat(Annotated annotated) {
    if (annotated.hasAnnotation(JsonFormat.class)) {
      return null;
    }
    if (annotated instanceof AnnotatedField field
        && Character.isUpperCase(field.getName().charAt(0))) {
      return findBuilderFormat(field.getDeclaringClass(), field.getName());
    }
    if (annotated instanceof AnnotatedMethod getter && getter.getName().startsWith("get")) {
      JsonDeserialize settings = getter.getDeclaringClass().getAnnotation(JsonDeserialize.class);
      return settings == null
          ? null
          : findBuilderFormat(settings.builder(), getter.getName().substring(3));
    }
    return null;
  }

  private static JsonFormat.@Nullable Value findBuilderFormat(Class<?> builder, String methodName) {
    return Arrays.stream(builder.getMethods())
        .filter(method -> method.getName().equals(methodName) && method.getParameterCount() == 1)
        .flatMap(method -> Stream.ofNullable(method.getAnnotation(JsonFormat.class)))
        .map(JsonFormat.Value::from)
        .findFirst()
        .orElse(null);
  }

  private static boolean hasIgnoredGetter(AnnotatedField field) {
    return Stream.of(
            field.getDeclaringClass().getMethods(), field.getDeclaringClass().getDeclaredMethods())
        .flatMap(Arrays::stream)
        .filter(method -> method.getParameterCount() == 0)
        .filter(
            method ->
                Stream.of("", "get", "is")
                    .anyMatch(
                        prefix -> method.getName().equalsIgnoreCase(prefix + field.getName())))
        .map(method -> method.getAnnotation(JsonIgnore.class))
        .anyMatch(ignore -> ignore != null && ignore.value());
  }

  /**
   * Passes a type ID on to a field that has its name. {@link TypeIds} writes the two as one key.
   */
  @Override
  public @Nullable TypeResolverBuilder<?> findTypeResolver(
      MapperConfig<?> config, AnnotatedClass type, JavaType baseType) {
    JsonTypeInfo typeInfo = type.getAnnotation(JsonTypeInfo.class);
    return typeInfo != null
            && typeInfo.include() == JsonTypeInfo.As.PROPERTY
            && !CodecRules.isFirstStrict(config)
            && (hasTypeIdField(config, type, type.getRawType(), typeInfo.property())
                || isRequiredBySubtypes(config, type, typeInfo.property()))
        ? new JacksonAnnotationIntrospector()
            .findTypeResolver(config, type, baseType)
            .typeIdVisibility(true)
        : null;
  }

  private static boolean hasTypeIdField(
      MapperConfig<?> config, AnnotatedClass baseType, Class<?> owner, String name) {
    return InstanceFields.list(owner).stream()
        .filter(field -> field.getName().equals(name))
        .anyMatch(field -> !isRenamed(field) && canHoldTypeIds(config, baseType, field));
  }

  /** Returns false if a subtype's property {@code name} is optional: its null would not survive. */
  private static boolean isRequiredBySubtypes(
      MapperConfig<?> config, AnnotatedClass type, String name) {
    if (!(config instanceof DeserializationConfig readConfig)) {
      return false;
    }
    boolean isRequired = false;
    for (NamedType subtype :
        config.getSubtypeResolver().collectAndResolveSubtypesByTypeId(config, type)) {
      BeanDescription description = readConfig.introspect(config.constructType(subtype.getType()));
      for (BeanPropertyDefinition property : description.findProperties()) {
        if (property.getName().equals(name) && property.couldDeserialize()) {
          if (RequiredFields.isOptional(readConfig, description, property)
              || !hasTypeIdField(config, type, subtype.getType(), name)) {
            return false;
          }
          isRequired = true;
        }
      }
    }
    return isRequired;
  }

  private static boolean isRenamed(Field field) {
    JsonProperty property = field.getAnnotation(JsonProperty.class);
    return property != null
        && !property.value().isEmpty()
        && !property.value().equals(field.getName());
  }

  /** Returns false for a number or an enum that cannot hold the name of some subtype. */
  private static boolean canHoldTypeIds(MapperConfig<?> config, AnnotatedClass type, Field field) {
    Class<?> fieldType = field.getType();
    Stream<String> typeIds =
        config.getSubtypeResolver().collectAndResolveSubtypesByTypeId(config, type).stream()
            .filter(NamedType::hasName)
            .map(NamedType::getName);
    if (Number.class.isAssignableFrom(MethodType.methodType(fieldType).wrap().returnType())) {
      return typeIds.allMatch(typeId -> typeId.matches("-?[0-9.]+"));
    }
    if (!fieldType.isEnum()
        || Arrays.stream(fieldType.getDeclaredMethods())
            .anyMatch(
                method ->
                    method.isAnnotationPresent(JsonCreator.class)
                        || method.isAnnotationPresent(JsonValue.class))
        || Arrays.stream(fieldType.getDeclaredFields())
            .anyMatch(member -> member.isAnnotationPresent(JsonValue.class))) {
      return true;
    }
    List<String> names =
        Arrays.stream(fieldType.getFields())
            .map(
                constant ->
                    isRenamed(constant)
                        ? constant.getAnnotation(JsonProperty.class).value()
                        : constant.getName())
            .toList();
    return typeIds.allMatch(names::contains);
  }

  private static @Nullable PropertyName findJavaBeanName(AnnotatedField field) {
    return isNamedAsItsGetter(field) && KotlinClasses.isKotlinClass(field.getDeclaringClass())
        ? PropertyName.construct(toBeanName(field.getName().substring(2)))
        : null;
  }

  private static boolean hasFieldNamedAsBean(AnnotatedField field) {
    PropertyName name = findJavaBeanName(field);
    return name != null
        && InstanceFields.list(field.getDeclaringClass()).stream()
            .anyMatch(other -> name.hasSimpleName(other.getName()));
  }

  private static boolean isNamedAsItsGetter(AnnotatedMember member) {
    return member instanceof AnnotatedField
        && !member.getDeclaringClass().isRecord()
        && IS_PREFIXED_NAME.matcher(member.getName()).matches()
        && Arrays.stream(member.getDeclaringClass().getMethods())
            .anyMatch(method -> method.getName().equals(member.getName()));
  }

  /** Converts all leading capitals to lower case, as Jackson does for a getter. */
  static String toBeanName(String name) {
    char[] rest = name.toCharArray();
    for (int index = 0; index < rest.length && Character.isUpperCase(rest[index]); index++) {
      rest[index] = Character.toLowerCase(rest[index]);
    }
    return new String(rest);
  }

  private static boolean hasCreator(AnnotatedClass type) {
    return Stream.concat(type.getConstructors().stream(), type.getFactoryMethods().stream())
        .anyMatch(creator -> creator.hasAnnotation(JsonCreator.class));
  }

  /** Returns whether a getter and a setter stand for a field that has another name. */
  private static boolean hasPropertyWithoutField(AnnotatedClass type) {
    for (AnnotatedMethod method : type.memberMethods()) {
      if (method.hasAnnotation(JsonAnySetter.class)) {
        return true;
      }
      if (method.getName().startsWith("set") && method.getParameterCount() == 1) {
        String name = method.getName().substring(3);
        if ((type.findMethod("get" + name, null) != null
                || type.findMethod("is" + name, null) != null)
            && InstanceFields.list(type.getRawType()).stream()
                .noneMatch(field -> InstanceFields.hasName(field, name))) {
          return true;
        }
      }
    }
    return false;
  }
}
