package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.ValueInstantiators;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import java.io.IOException;
import java.util.Collection;

/**
 * Maps a Kotlin collection by delegation, such as {@code class Names(val items: List<String>) :
 * List<String> by items}. It is written as an array, which becomes its constructor's argument.
 */
final class KotlinCollections implements ValueInstantiators {
  static boolean wrapsCollection(KotlinClass.Creator creator) {
    Class<?> type = creator.constructor().getDeclaringClass();
    Class<?>[] parameterTypes = creator.constructor().getParameterTypes();
    return parameterTypes.length == 1
        && Collection.class.isAssignableFrom(parameterTypes[0])
        && parameterTypes[0].isAssignableFrom(type)
        && type.getSuperclass() == Object.class
        && !type.isAnnotationPresent(JsonFormat.class)
        && InstanceFields.list(type).size() == 1;
  }

  @Override
  public ValueInstantiator findValueInstantiator(
      DeserializationConfig config, BeanDescription description, ValueInstantiator standard) {
    AnnotatedWithParams delegate = standard.getArrayDelegateCreator();
    KotlinClass.Creator creator =
        delegate != null && KotlinIntrospector.isActive(config)
            ? KotlinClasses.findCreator(delegate.getMember())
            : null;
    return creator != null && wrapsCollection(creator)
        ? new NullCheckingInstantiator(standard, creator.parameters().getFirst().type())
        : standard;
  }

  private static final class NullCheckingInstantiator extends ValueInstantiator.Delegating {
    private static final long serialVersionUID = 1;

    private final transient KotlinClass.DeclaredType type;

    NullCheckingInstantiator(ValueInstantiator standard, KotlinClass.DeclaredType type) {
      super(standard);
      this.type = type;
    }

    @Override
    public Object createUsingArrayDelegate(DeserializationContext context, Object elements)
        throws IOException {
      return createUsingDelegate(context, elements);
    }

    /** Jackson's deserializer of collections calls this also for an array delegate. */
    @Override
    public Object createUsingDelegate(DeserializationContext context, Object elements)
        throws IOException {
      if (!type.admitsValue(elements) && !type.tryBoxNulls(elements)) {
        context.reportInputMismatch(
            getValueClass(), "the array contains null, and its Kotlin type is not nullable");
      }
      return super.createUsingArrayDelegate(context, elements);
    }
  }
}
