package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a missing field an error, unless its type is {@code Optional}, it has an annotation named
 * {@code Nullable}, its Kotlin declaration lets it be absent, or {@link JsonInclude} lets a writer
 * omit it.
 */
final class RequiredFields extends BeanDeserializerModifier {
  static final Set<Class<?>> OPTIONAL_TYPES =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class);

  private static final long serialVersionUID = 1;

  /** Jackson's annotations for properties that are not set from a JSON field of their own. */
  private static final Set<String> INDIRECT_ANNOTATIONS =
      Set.of("JacksonInject", "JsonBackReference", "JsonManagedReference", "JsonUnwrapped");

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    Set<Integer> requiredParameterIndexes = new HashSet<>();
    Set<Integer> omittableParameterIndexes = new HashSet<>();
    List<BeanPropertyDefinition> definitions = description.findProperties();
    BeanDescription valueDescription =
        builder.getBuildMethod() == null
            ? description
            : config.introspect(builder.getBuildMethod().getType());
    for (BeanPropertyDefinition definition : definitions) {
      SettableBeanProperty property = builder.findProperty(definition.getFullName());
      int index = findTrackingIndex(definitions, definition);
      if (property == null) {
        PropertyMutator mutator =
            builder.getBuildMethod() != null
                    || usesDelegate(builder.getValueInstantiator())
                    || builder.hasIgnorable(definition.getName())
                    || TransientProperties.isTransient(description.getBeanClass(), definition)
                ? null
                : SetterlessProperties.findMutator(config, description, definition);
        if (mutator == null) {
          // A getter without a field writes a derived value, whose loss changes nothing.
          builder.addIgnorable(definition.getName());
        } else {
          builder.addProperty(
              new FieldTrackingDeserializer.Property(
                  SetterlessProperties.createProperty(config, description, definition),
                  index,
                  false,
                  mutator));
        }
      } else if (listAnnotations(definition)
          .noneMatch(
              annotation ->
                  INDIRECT_ANNOTATIONS.contains(annotation.annotationType().getSimpleName()))) {
        boolean required =
            !isOptional(config, description, definition)
                && !builder.hasIgnorable(definition.getName())
                && !isWrittenByAnyGetter(description, definition.getInternalName())
                && !TransientProperties.isTransient(valueDescription.getBeanClass(), definition)
                && (builder.getBuildMethod() == null
                    || isRequiredByBuiltClass(config, valueDescription, definitions, definition));
        if (!(property instanceof CreatorProperty)) {
          builder.addOrReplaceProperty(
              new FieldTrackingDeserializer.Property(property, index, required), true);
        } else if (required) {
          requiredParameterIndexes.add(property.getCreatorIndex());
        } else if (mayBeOmitted(config, description, definition)) {
          omittableParameterIndexes.add(property.getCreatorIndex());
        }
      }
    }
    if (builder.getBuildMethod() != null) {
      ignoreDerivedProperties(valueDescription, builder);
    }
    JsonTypeInfo typeInfo = valueDescription.getClassAnnotations().get(JsonTypeInfo.class);
    if (typeInfo != null
        && typeInfo.include() == JsonTypeInfo.As.PROPERTY
        && !typeInfo.visible()
        && !typeInfo.property().isEmpty()
        && !builder.hasProperty(PropertyName.construct(typeInfo.property()))) {
      // FieldIntrospector passes the type ID to every subtype if one of them needs it.
      builder.addIgnorable(typeInfo.property());
    }
    ValueInstantiator instantiator = builder.getValueInstantiator();
    // Jackson's Kotlin module applies the defaults and the nullability of parameters itself.
    if (instantiator.canCreateFromObjectWith()
        && !instantiator.getClass().getName().contains(".kotlin.")) {
      KotlinClass.Creator creator =
          KotlinIntrospector.isActive(config) && instantiator.getWithArgsCreator() != null
              ? KotlinClasses.findCreator(instantiator.getWithArgsCreator().getMember())
              : null;
      builder.setValueInstantiator(
          creator == null
              ? new CheckingInstantiator(instantiator, requiredParameterIndexes)
              // A writer omits the values that a constructor without parameters assigns.
              : new KotlinInstantiator(
                  instantiator,
                  creator,
                  requiredParameterIndexes,
                  instantiator.canCreateUsingDefault() ? Set.of() : omittableParameterIndexes));
    }
    return builder;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    return addChecks(standard, KotlinNullability.listChecks(config, description));
  }

  static JsonDeserializer<?> addChecks(
      JsonDeserializer<?> standard, List<KotlinNullability> nullChecks) {
    return standard instanceof BeanDeserializerBase bean
            && !usesDelegate(bean.getValueInstantiator())
            && !(FieldTrackingDeserializer.listTrackedProperties(bean).isEmpty()
                && nullChecks.isEmpty())
        ? new FieldTrackingDeserializer(bean, nullChecks)
        : standard;
  }

  private static boolean usesDelegate(ValueInstantiator instantiator) {
    return instantiator.canCreateUsingDelegate() || instantiator.canCreateUsingArrayDelegate();
  }

  static JsonMappingException createMissingFieldError(
      DeserializationContext context, SettableBeanProperty property) {
    var error =
        MismatchedInputException.from(
            context.getParser(),
            property.getType(),
            "the field is missing, and is neither Optional nor @Nullable");
    error.prependPath(property.getMember().getDeclaringClass(), property.getName());
    return error;
  }

  /** The entries of such a map are keys of its owner, so its own name is never in the JSON. */
  static boolean isWrittenByAnyGetter(BeanDescription description, String name) {
    AnnotatedClass type = description.getClassInfo();
    return Stream.<AnnotatedMember>concat(
            StreamSupport.stream(type.fields().spliterator(), false),
            StreamSupport.stream(type.memberMethods().spliterator(), false))
        .filter(member -> member.hasAnnotation(JsonAnyGetter.class))
        .map(AnnotatedMember::getName)
        .anyMatch(member -> member.equalsIgnoreCase(name) || member.equalsIgnoreCase("get" + name));
  }

  /** Jackson looks for getters without a field only on the builder, and not on the built class. */
  private static void ignoreDerivedProperties(
      BeanDescription valueDescription, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition property : valueDescription.findProperties()) {
      if (!property.hasField() && !builder.hasProperty(property.getFullName())) {
        builder.addIgnorable(property.getName());
      }
    }
  }

  /**
   * Jackson makes two properties of a field such as {@code URL} and its accessors, which it names
   * {@code url}. They share an index, so that either key assigns both.
   */
  private static int findTrackingIndex(
      List<BeanPropertyDefinition> definitions, BeanPropertyDefinition definition) {
    if (!definition.hasField()) {
      for (int index = 0; index < definitions.size(); index++) {
        BeanPropertyDefinition other = definitions.get(index);
        if (other.hasField()
            && !other.hasSetter()
            && other.getInternalName().equalsIgnoreCase(definition.getInternalName())) {
          return index;
        }
      }
    }
    return definitions.indexOf(definition);
  }

  /**
   * Returns false for what is optional in the built class, and for what only a builder has, such as
   * the fields and methods of Lombok's Default and Singular. If the built class has none of the
   * builder's names, it cannot tell them apart.
   */
  private static boolean isRequiredByBuiltClass(
      DeserializationConfig config,
      BeanDescription valueDescription,
      List<BeanPropertyDefinition> builderProperties,
      BeanPropertyDefinition property) {
    Map<String, BeanPropertyDefinition> builtPropertiesByName = new HashMap<>();
    valueDescription
        .findProperties()
        .forEach(built -> builtPropertiesByName.put(built.getName(), built));
    BeanPropertyDefinition built = builtPropertiesByName.get(property.getName());
    return built == null
        ? builderProperties.stream()
            .map(BeanPropertyDefinition::getName)
            .noneMatch(builtPropertiesByName::containsKey)
        : built.getPrimaryMember() == null || !isOptional(config, valueDescription, built);
  }

  static boolean isOptional(
      DeserializationConfig config, BeanDescription description, BeanPropertyDefinition property) {
    JavaType type = property.getPrimaryType();
    return mayBeOmitted(config, description, property)
        || OPTIONAL_TYPES.contains(type.getRawClass())
        || (type.isReferenceType() && !type.isTypeOrSubTypeOf(AtomicReference.class))
        || (JsonNullables.isJsonNullable(type) && CodecRules.hasCurrentVersion(config))
        || listAnnotations(property).anyMatch(RequiredFields::declaresOptional)
        || (CodecRules.hasCurrentVersion(config)
            && isNullableInKotlin(property.getPrimaryMember()));
  }

  /**
   * Recognizes any {@code @Nullable}, and what OpenAPI Generator writes for an optional property.
   */
  private static boolean declaresOptional(Annotation annotation) {
    Class<? extends Annotation> type = annotation.annotationType();
    return type.getSimpleName().equals("Nullable")
        || (type.getName().equals("io.swagger.v3.oas.annotations.media.Schema")
            && Arrays.stream(type.getDeclaredMethods())
                .filter(element -> element.getName().equals("requiredMode"))
                .anyMatch(
                    element ->
                        Reflection.invokeMethod(element, annotation)
                            .toString()
                            .equals("NOT_REQUIRED")));
  }

  private static boolean isNullableInKotlin(@Nullable AnnotatedMember member) {
    KotlinClass.DeclaredType type =
        member == null ? null : KotlinIntrospector.findDeclaredType(member);
    return type != null && type.isMarkedNullable();
  }

  private static boolean mayBeOmitted(
      DeserializationConfig config, BeanDescription description, BeanPropertyDefinition property) {
    JsonInclude.Value inclusion =
        JsonInclude.Value.mergeAll(
            config.getDefaultPropertyInclusion(),
            description.findPropertyInclusion(JsonInclude.Value.empty()),
            config.getAnnotationIntrospector().findPropertyInclusion(property.getPrimaryMember()));
    return switch (inclusion.getValueInclusion()) {
      case ALWAYS, USE_DEFAULTS -> false;
      case NON_NULL, NON_ABSENT, NON_EMPTY -> !property.getRawPrimaryType().isPrimitive();
      case NON_DEFAULT, CUSTOM -> true;
    };
  }

  /** Returns the value of {@code parameter}, or what stands for an absent one. */
  static @Nullable Object getArgument(
      DeserializationContext context,
      SettableBeanProperty parameter,
      PropertyValueBuffer buffer,
      boolean isRequired)
      throws JsonMappingException {
    if (buffer.hasParameter(parameter) || parameter.getInjectableValueId() != null) {
      return buffer.getParameter(parameter);
    }
    if (isRequired) {
      throw createMissingFieldError(context, parameter);
    }
    Class<?> type = parameter.getType().getRawClass();
    return type.isPrimitive() ? ClassUtil.defaultValue(type) : buffer.getParameter(parameter);
  }

  private static Stream<Annotation> listAnnotations(BeanPropertyDefinition property) {
    return Stream.of(property.getPrimaryMember(), property.getField(), property.getGetter())
        .filter(Objects::nonNull)
        .flatMap(RequiredFields::listAnnotatedElements)
        .flatMap(element -> Arrays.stream(element.getAnnotations()));
  }

  /** Includes the member's type, where type annotations such as JSpecify's are stored. */
  private static Stream<AnnotatedElement> listAnnotatedElements(AnnotatedMember member) {
    if (member.getMember() instanceof Field field) {
      return Stream.of(field, field.getAnnotatedType());
    }
    var method = (Executable) member.getMember();
    if (method.getParameterCount() == 0) {
      return Stream.of(method, method.getAnnotatedReturnType());
    }
    int index = member instanceof AnnotatedParameter parameter ? parameter.getIndex() : 0;
    Parameter parameter = method.getParameters()[index];
    return Stream.of(method, parameter, parameter.getAnnotatedType());
  }

  /** Checks the parameters of a record's constructor or of another creator. */
  static final class CheckingInstantiator extends ValueInstantiator.Delegating {
    private static final long serialVersionUID = 1;

    private final transient Set<Integer> requiredIndexes;

    CheckingInstantiator(ValueInstantiator standard, Set<Integer> requiredIndexes) {
      super(standard);
      this.requiredIndexes = requiredIndexes;
    }

    @Override
    public Object createFromObjectWith(
        DeserializationContext context,
        SettableBeanProperty[] parameters,
        PropertyValueBuffer buffer)
        throws IOException {
      var arguments = new Object[parameters.length];
      for (int index = 0; index < parameters.length; index++) {
        arguments[index] =
            getArgument(context, parameters[index], buffer, requiredIndexes.contains(index));
      }
      return delegate().createFromObjectWith(context, arguments);
    }
  }
}
