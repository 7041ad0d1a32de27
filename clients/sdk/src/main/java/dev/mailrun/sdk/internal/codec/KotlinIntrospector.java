package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedConstructor;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.VisibilityChecker;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps a Kotlin class as it is declared: by its primary constructor, under the names of its
 * properties, and with value classes as the values that they wrap.
 */
final class KotlinIntrospector extends NopAnnotationIntrospector
    implements CodecRules.CurrentIntrospector {
  private static final long serialVersionUID = 1;

  /** Returns false for earlier rules, and beside Jackson's Kotlin module. */
  static boolean isActive(MapperConfig<?> config) {
    return config.getAnnotationIntrospector().allIntrospectors().stream()
        .anyMatch(KotlinIntrospector.class::isInstance);
  }

  @Override
  public VisibilityChecker<?> findAutoDetectVisibility(
      AnnotatedClass type, VisibilityChecker<?> checker) {
    KotlinClasses.refuseUnreadableClass(type.getRawType());
    for (AnnotatedConstructor constructor : type.getConstructors()) {
      KotlinClass.Creator creator = KotlinClasses.findCreator(constructor.getMember());
      if (creator != null && !creator.annotated().equals(creator.constructor())) {
        // Jackson skips synthetic constructors, and asks for the visibility before it reads any.
        for (int index = 0; index < constructor.getParameterCount(); index++) {
          for (Annotation annotation : creator.annotated().getParameterAnnotations()[index]) {
            constructor.addOrOverrideParam(index, annotation);
          }
        }
      }
    }
    return checker;
  }

  @Override
  public JsonCreator.@Nullable Mode findCreatorAnnotation(
      MapperConfig<?> config, Annotated annotated) {
    KotlinClass.Creator creator =
        annotated instanceof AnnotatedConstructor constructor
            ? KotlinClasses.findCreator(constructor.getMember())
            : null;
    if (creator == null) {
      return null;
    }
    JsonCreator declared = creator.annotated().getAnnotation(JsonCreator.class);
    if (declared != null) {
      return declared.mode();
    }
    if (!isImplicitCreator(creator)) {
      return null;
    }
    return KotlinCollections.wrapsCollection(creator)
        ? JsonCreator.Mode.DELEGATING
        : JsonCreator.Mode.PROPERTIES;
  }

  /**
   * Returns whether the JSON has all arguments of a primary constructor. Otherwise the class is
   * mapped by its fields. So is one whose fields may be assigned after its object is complete.
   */
  static boolean isImplicitCreator(KotlinClass.Creator creator) {
    Class<?> type = creator.constructor().getDeclaringClass();
    List<Field> fields = InstanceFields.list(type);
    return creator.isPrimary()
        && !creator.parameters().isEmpty()
        && !Modifier.isAbstract(type.getModifiers())
        && InstanceFields.isAccessible(type)
        && creator.parameters().stream()
            .allMatch(
                parameter ->
                    parameter.hasDefault()
                        || fields.stream()
                            .anyMatch(
                                field ->
                                    field.getName().equals(parameter.name())
                                        && !InstanceFields.isExcluded(field)))
        && Reflection.listDeclaredElements(type)
            .noneMatch(
                element -> declaresOtherCreator(element, creator) || isAssignedLater(element));
  }

  private static boolean declaresOtherCreator(
      AnnotatedElement element, KotlinClass.Creator creator) {
    // The JSON of a class with a JsonValue is no object.
    return element.isAnnotationPresent(JsonCreator.class)
        || element.isAnnotationPresent(JsonValue.class)
        || (element instanceof Parameter parameter
            && parameter.getDeclaringExecutable() instanceof Constructor<?> constructor
            && !constructor.isSynthetic()
            && !constructor.equals(creator.constructor())
            && parameter.isAnnotationPresent(JsonProperty.class));
  }

  private static boolean isAssignedLater(AnnotatedElement element) {
    return element.isAnnotationPresent(JsonBackReference.class)
        || element.isAnnotationPresent(JsonManagedReference.class)
        || element.isAnnotationPresent(JsonIdentityInfo.class);
  }

  @Override
  public @Nullable String findImplicitPropertyName(AnnotatedMember member) {
    if (member instanceof AnnotatedParameter parameter) {
      KotlinClass.Creator creator = KotlinClasses.findCreator(member.getMember());
      // Jackson would select any constructor whose parameters have names.
      return creator != null && (isImplicitCreator(creator) || isAnnotatedCreator(creator))
          ? creator.parameters().get(parameter.getIndex()).name()
          : null;
    }
    KotlinClass.Property property =
        member instanceof AnnotatedMethod ? KotlinClasses.findProperty(member.getMember()) : null;
    // An accessor of a value class has a suffix, as in getId-a1b2c3d.
    return property != null && (property.fieldName() != null || member.getName().contains("-"))
        ? property.name()
        : null;
  }

  /** A name would make Jackson read an object for a single parameter, in place of its value. */
  private static boolean isAnnotatedCreator(KotlinClass.Creator creator) {
    JsonCreator declared = creator.annotated().getAnnotation(JsonCreator.class);
    return (declared != null
            && (creator.parameters().size() > 1 || declared.mode() == JsonCreator.Mode.PROPERTIES))
        || Arrays.stream(creator.annotated().getParameters())
            .anyMatch(parameter -> parameter.isAnnotationPresent(JsonProperty.class));
  }

  /** Accepts the JavaBean name of the getter, which earlier releases and Java programs write. */
  @Override
  public @Nullable List<PropertyName> findPropertyAliases(Annotated annotated) {
    KotlinClass owner =
        annotated instanceof AnnotatedMember member && member.getMember() != null
            ? KotlinClasses.findClass(member.getDeclaringClass())
            : null;
    if (owner == null) {
      return null;
    }
    var member = (AnnotatedMember) annotated;
    String name =
        member instanceof AnnotatedField ? member.getName() : findImplicitPropertyName(member);
    return owner.properties().stream()
        .filter(property -> property.name().equals(name))
        .flatMap(property -> Stream.ofNullable(property.getterName()))
        .map(getter -> FieldIntrospector.toBeanName(getter.replaceFirst("^(get|is)", "")))
        .filter(alias -> !alias.equals(name))
        .map(alias -> List.of(PropertyName.construct(alias)))
        .findFirst()
        .orElse(null);
  }

  /** A parameter that no field stores gets its default argument. */
  @Override
  public boolean hasIgnoreMarker(AnnotatedMember member) {
    if (!(member instanceof AnnotatedParameter) || member.hasAnnotation(JsonProperty.class)) {
      return false;
    }
    KotlinClass.Creator creator = KotlinClasses.findCreator(member.getMember());
    String name =
        creator != null && isImplicitCreator(creator) ? findImplicitPropertyName(member) : null;
    return name != null && InstanceFields.hasExcludedField(member.getDeclaringClass(), name);
  }

  @Override
  public @Nullable Object findSerializationConverter(Annotated annotated) {
    KotlinValueClass valueClass = findValueClass(annotated);
    if (valueClass == null) {
      return null;
    }
    if (annotated instanceof AnnotatedClass type) {
      return hasJsonValue(type) ? null : valueClass.createWriteConverter();
    }
    return valueClass.createBoxingConverter(getValueType(annotated));
  }

  @Override
  public @Nullable Object findDeserializationConverter(Annotated annotated) {
    KotlinValueClass valueClass = findValueClass(annotated);
    if (valueClass == null) {
      return null;
    }
    if (!(annotated instanceof AnnotatedMember member)) {
      return valueClass.createReadConverter(annotated.getType());
    }
    JavaType declaredType =
        valueClass.resolveType(
            Objects.requireNonNull(findDeclaredType(member)),
            member.getDeclaringClass(),
            ForeignNames.findJavaName(member));
    return valueClass.createUnboxingConverter(declaredType, getValueType(member));
  }

  @Override
  public @Nullable Object findKeySerializer(Annotated annotated) {
    KotlinValueClass valueClass =
        annotated instanceof AnnotatedClass ? findValueClass(annotated) : null;
    return valueClass == null ? null : valueClass.createKeySerializer();
  }

  @Override
  public @Nullable Object findKeyDeserializer(Annotated annotated) {
    KotlinValueClass valueClass =
        annotated instanceof AnnotatedClass ? findValueClass(annotated) : null;
    return valueClass == null ? null : valueClass.createKeyDeserializer(annotated.getType());
  }

  private static boolean hasJsonValue(AnnotatedClass type) {
    return Reflection.listDeclaredElements(type.getRawType())
        .anyMatch(element -> element.isAnnotationPresent(JsonValue.class));
  }

  /** Returns the value class that {@code annotated} is or holds unboxed, or null. */
  private static @Nullable KotlinValueClass findValueClass(Annotated annotated) {
    if (annotated instanceof AnnotatedClass type) {
      // A type ID needs an object, which then has the field of the class.
      return KotlinClasses.hasKind(type.getRawType(), KotlinClass.Kind.VALUE_CLASS)
              && !type.hasAnnotation(JsonTypeInfo.class)
          ? new KotlinValueClass(type.getRawType())
          : null;
    }
    KotlinClass.DeclaredType declared =
        annotated instanceof AnnotatedMember member ? findDeclaredType(member) : null;
    return declared != null
            && KotlinValueClass.isUnboxed(declared, getValueType(annotated).getRawClass())
        ? new KotlinValueClass(Objects.requireNonNull(declared.jvmClass()))
        : null;
  }

  private static JavaType getValueType(Annotated member) {
    return member instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
        ? setter.getParameterType(0)
        : member.getType();
  }

  /** Returns null unless {@code member} belongs to a Kotlin property or constructor. */
  static KotlinClass.@Nullable DeclaredType findDeclaredType(AnnotatedMember member) {
    if (member instanceof AnnotatedParameter parameter) {
      KotlinClass.Creator creator = KotlinClasses.findCreator(member.getMember());
      return creator == null ? null : creator.parameters().get(parameter.getIndex()).type();
    }
    KotlinClass.Property property =
        member.getMember() == null ? null : KotlinClasses.findProperty(member.getMember());
    return property == null ? null : property.type();
  }
}
