package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.MergingSettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reports a required field or setter that an object did not assign. Jackson itself notices only
 * missing constructor parameters.
 */
final class FieldTrackingDeserializer extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  /** The assignments of the innermost object. {@link Property#set} has no context to hold them. */
  private static final ThreadLocal<Assignments> ASSIGNMENTS = new ThreadLocal<>();

  private record Assignments(BitSet indexes, Map<Property, TokenBuffer> setterlessValues) {}

  private final transient List<Property> properties;
  private final transient List<KotlinNullability> nullChecks;

  FieldTrackingDeserializer(BeanDeserializerBase delegate, List<KotlinNullability> nullChecks) {
    this(delegate, listTrackedProperties(delegate), nullChecks);
  }

  private FieldTrackingDeserializer(
      JsonDeserializer<?> delegate, List<Property> properties, List<KotlinNullability> nullChecks) {
    super(delegate);
    this.properties = properties;
    this.nullChecks = nullChecks;
  }

  static List<Property> listTrackedProperties(BeanDeserializerBase deserializer) {
    List<Property> properties = new ArrayList<>();
    for (var iterator = deserializer.properties(); iterator.hasNext(); ) {
      if (iterator.next() instanceof Property property) {
        properties.add(property);
      }
    }
    return properties;
  }

  @Override
  protected JsonDeserializer<Object> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new FieldTrackingDeserializer(delegate, properties, nullChecks);
  }

  /** Jackson wraps a merged property, and then updates its value without an assignment. */
  @Override
  public void resolve(DeserializationContext context) throws JsonMappingException {
    super.resolve(context);
    for (Property property : properties) {
      if (_delegatee instanceof BeanDeserializerBase bean
          && bean.findProperty(property.getName()) instanceof MergingSettableBeanProperty merged) {
        bean.replaceProperty(merged, property.withDelegate(merged));
      }
    }
  }

  @Override
  public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
    return newDelegatingInstance(_delegatee.unwrappingDeserializer(transformer));
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    if (parser.hasCurrentToken() && parser.currentToken().isScalarValue()) {
      // A one-argument creator or an object ID stands for the whole object.
      return super.deserialize(parser, context);
    }
    return readObject(parser, context, null);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context, Object target)
      throws IOException {
    // If a creator returns a subclass, its deserializer gets the rest of the same object.
    return parser.isExpectedStartObjectToken() || ASSIGNMENTS.get() == null
        ? readObject(parser, context, target)
        : super.deserialize(parser, context, target);
  }

  /** A {@code mergeTarget} keeps the values of the fields that the JSON lacks. */
  private Object readObject(
      JsonParser parser, DeserializationContext context, @Nullable Object mergeTarget)
      throws IOException {
    Assignments enclosingAssignments = ASSIGNMENTS.get();
    var assignments = new Assignments(new BitSet(), new LinkedHashMap<>());
    ASSIGNMENTS.set(assignments);
    Object bean;
    try {
      bean =
          mergeTarget == null
              ? super.deserialize(parser, context)
              : super.deserialize(parser, context, mergeTarget);
    } finally {
      ASSIGNMENTS.set(enclosingAssignments);
    }
    for (Property property : properties) {
      if (mergeTarget == null && !assignments.indexes().get(property.index)) {
        property.handleAbsence(context, bean);
      }
    }
    assignSetterlessValues(context, bean, assignments.setterlessValues());
    if (_delegatee instanceof BeanDeserializerBase deserializer) {
      for (KotlinNullability nullCheck : nullChecks) {
        nullCheck.checkValue(context, deserializer, bean);
      }
    }
    return bean;
  }

  /** A derived collection fits only once its source is filled, which can be later in the JSON. */
  private static void assignSetterlessValues(
      DeserializationContext context, Object bean, Map<Property, TokenBuffer> values)
      throws IOException {
    List<Property> failedProperties = new ArrayList<>();
    for (Map.Entry<Property, TokenBuffer> entry : values.entrySet()) {
      try {
        entry.getKey().assignBufferedValue(context, bean, entry.getValue());
      } catch (JsonMappingException e) {
        // A retry of a nested error would double the work at each level.
        if (e.getPath().size() > 1) {
          throw e;
        }
        failedProperties.add(entry.getKey());
      }
    }
    for (Property property : failedProperties) {
      property.assignBufferedValue(context, bean, values.get(property));
    }
  }

  /** A field or setter that notes its assignment. */
  static final class Property extends SettableBeanProperty.Delegating {
    private static final long serialVersionUID = 1;

    private final int index;
    private final boolean required;

    /** Null unless the property has only a getter. */
    private final transient @Nullable PropertyMutator mutator;

    Property(SettableBeanProperty delegate, int index, boolean required) {
      this(delegate, index, required, null);
    }

    Property(
        SettableBeanProperty delegate,
        int index,
        boolean required,
        @Nullable PropertyMutator mutator) {
      super(delegate);
      this.index = index;
      this.required = required;
      this.mutator = mutator;
    }

    @Override
    protected SettableBeanProperty withDelegate(SettableBeanProperty newDelegate) {
      return new Property(newDelegate, index, required, mutator);
    }

    /** Receives a value that preceded the parameters of a creator. */
    @Override
    public void set(Object bean, Object value) throws IOException {
      markAssigned();
      if (mutator == null) {
        super.set(bean, value);
      } else {
        ASSIGNMENTS.get().setterlessValues().put(this, (TokenBuffer) value);
      }
    }

    /** Jackson buffers JSON's null as a null {@code json}. */
    private void assignBufferedValue(
        DeserializationContext context, Object bean, @Nullable TokenBuffer json)
        throws IOException {
      if (json == null) {
        json = context.bufferForInputBuffering();
        json.writeNull();
      }
      try {
        Objects.requireNonNull(mutator).assignValue(context, this, bean, json);
      } catch (IOException | IllegalArgumentException e) {
        throw JsonMappingException.wrapWithPath(e, bean, getName());
      }
    }

    @Override
    public void deserializeAndSet(JsonParser parser, DeserializationContext context, Object bean)
        throws IOException {
      if (mutator != null) {
        set(bean, delegate.deserialize(parser, context));
      } else {
        markAssigned();
        super.deserializeAndSet(parser, context, bean);
      }
    }

    @Override
    public Object deserializeSetAndReturn(
        JsonParser parser, DeserializationContext context, Object builder) throws IOException {
      markAssigned();
      return super.deserializeSetAndReturn(parser, context, builder);
    }

    private void markAssigned() {
      Assignments assignments = ASSIGNMENTS.get();
      if (assignments != null) {
        assignments.indexes().set(index);
      }
    }

    private void handleAbsence(DeserializationContext context, Object bean) throws IOException {
      if (mutator != null) {
        try {
          mutator.handleAbsence();
        } catch (UnsupportedClassException e) {
          throw JsonMappingException.wrapWithPath(e, bean, getName());
        }
        return;
      }
      if (required) {
        throw RequiredFields.createMissingFieldError(context, this);
      }
      if (RequiredFields.OPTIONAL_TYPES.contains(getType().getRawClass())
          && getMember().getDeclaringClass().isInstance(bean)) {
        delegate.set(bean, context.findRootValueDeserializer(getType()).getNullValue(context));
      } else if (JsonNullables.isJsonNullable(getType())
          && CodecRules.hasCurrentVersion(context.getConfig())
          && getMember().getDeclaringClass().isInstance(bean)) {
        delegate.set(bean, JsonNullables.createUndefined(getType()));
      }
    }
  }
}
