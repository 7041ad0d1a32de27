package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Reports a required field or setter that an object did not assign. Jackson itself notices only
 * missing constructor parameters.
 */
final class FieldTrackingDeserializer extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  /** The assignments of the innermost object. {@link Property#set} has no context to hold them. */
  private static final ThreadLocal<BitSet> ASSIGNED_INDEXES = new ThreadLocal<>();

  private final transient List<Property> properties;

  FieldTrackingDeserializer(BeanDeserializerBase delegate) {
    this(delegate, listTrackedProperties(delegate));
  }

  private FieldTrackingDeserializer(JsonDeserializer<?> delegate, List<Property> properties) {
    super(delegate);
    this.properties = properties;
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
    return new FieldTrackingDeserializer(delegate, properties);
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
    BitSet enclosingIndexes = ASSIGNED_INDEXES.get();
    var assignedIndexes = new BitSet();
    ASSIGNED_INDEXES.set(assignedIndexes);
    Object bean;
    try {
      bean = super.deserialize(parser, context);
    } finally {
      ASSIGNED_INDEXES.set(enclosingIndexes);
    }
    for (Property property : properties) {
      if (!assignedIndexes.get(property.index)) {
        property.handleAbsence(context, bean);
      }
    }
    return bean;
  }

  /** A field or setter that notes its assignment. */
  static final class Property extends SettableBeanProperty.Delegating {
    private static final long serialVersionUID = 1;

    private final int index;
    private final boolean required;

    Property(SettableBeanProperty delegate, int index, boolean required) {
      super(delegate);
      this.index = index;
      this.required = required;
    }

    @Override
    protected SettableBeanProperty withDelegate(SettableBeanProperty newDelegate) {
      return new Property(newDelegate, index, required);
    }

    /** Receives a value that preceded the parameters of a creator. */
    @Override
    public void set(Object bean, Object value) throws IOException {
      markAssigned();
      super.set(bean, value);
    }

    @Override
    public void deserializeAndSet(JsonParser parser, DeserializationContext context, Object bean)
        throws IOException {
      markAssigned();
      super.deserializeAndSet(parser, context, bean);
    }

    @Override
    public Object deserializeSetAndReturn(
        JsonParser parser, DeserializationContext context, Object builder) throws IOException {
      markAssigned();
      return super.deserializeSetAndReturn(parser, context, builder);
    }

    private void markAssigned() {
      BitSet assignedIndexes = ASSIGNED_INDEXES.get();
      if (assignedIndexes != null) {
        assignedIndexes.set(index);
      }
    }

    private void handleAbsence(DeserializationContext context, Object bean) throws IOException {
      if (required) {
        throw RequiredFields.createMissingFieldError(context, this);
      }
      if (RequiredFields.OPTIONAL_TYPES.contains(getType().getRawClass())
          && getMember().getDeclaringClass().isInstance(bean)) {
        delegate.set(bean, context.findRootValueDeserializer(getType()).getNullValue(context));
      }
    }
  }
}
