package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.ValueInstantiators;
import org.objenesis.ObjenesisStd;
import org.objenesis.instantiator.ObjectInstantiator;

/**
 * Allocates an instance without a constructor, as Java serialization does, if Jackson can call
 * none. A class file need not name a constructor's parameters, and matching them to fields by
 * position could swap two values.
 */
final class ConstructorlessInstantiators extends ValueInstantiators.Base {
  @Override
  public ValueInstantiator findValueInstantiator(
      DeserializationConfig config, BeanDescription description, ValueInstantiator standard) {
    boolean needsAllocator =
        description.getType().isConcrete()
            && !description.getType().isContainerType()
            && !description.isRecordType()
            && !description.isNonStaticInnerClass()
            && InstanceFields.isAccessible(description.getBeanClass())
            && !standard.canCreateUsingDefault()
            && !standard.canCreateFromObjectWith()
            && !standard.canCreateUsingDelegate();
    if (needsAllocator
        && CodecRules.hasCurrentVersion(config)
        && InstanceFields.listWithTransient(description.getBeanClass())
            .anyMatch(InstanceFields::isLazyDelegate)) {
      throw new UnsupportedClassException(
          description.getBeanClass(),
          "only a constructor initializes its lazy properties. Make each parameter of the primary constructor a property, or add a @JsonCreator");
    }
    return needsAllocator ? new Allocator(standard, description.getBeanClass()) : standard;
  }

  private static final class Allocator extends ValueInstantiator.Delegating {
    private static final long serialVersionUID = 1;

    private final transient ObjectInstantiator<?> instantiator;

    Allocator(ValueInstantiator standard, Class<?> type) {
      super(standard);
      instantiator = new ObjenesisStd(false).getInstantiatorOf(type);
    }

    @Override
    public boolean canInstantiate() {
      return true;
    }

    @Override
    public boolean canCreateUsingDefault() {
      return true;
    }

    @Override
    public Object createUsingDefault(DeserializationContext context) {
      return instantiator.newInstance();
    }
  }
}
