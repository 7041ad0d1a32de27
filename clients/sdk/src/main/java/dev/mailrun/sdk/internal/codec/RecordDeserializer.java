package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.DupDetector;
import com.fasterxml.jackson.core.json.JsonReadContext;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.util.IgnorePropertiesUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.Arrays;

/**
 * Reads a record as Jackson does, but faster. A plain loop's replay spends most of its time here
 * (journal/replay-cost.md).
 *
 * <p>It expects the fields in the order of the components, which saves looking up their names. And
 * it detects a repeated component itself, which saves the parser a set of names for each object.
 * The arguments of a complete record go to its constructor without Jackson's buffer.
 */
final class RecordDeserializer extends BeanDeserializer {
  private static final long serialVersionUID = 1;

  /** Empty if the record has over 64, or uses a feature that only the superclass implements. */
  private SettableBeanProperty[] components = {};

  private SerializedString[] names = {};

  /** Whether the constructor takes exactly the {@link #components}, as they were read. */
  private boolean takesArgumentsUnchanged;

  static final class Modifier extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
      return description.isRecordType() && standard.getClass() == BeanDeserializer.class
          ? new RecordDeserializer((BeanDeserializer) standard)
          : standard;
    }
  }

  private RecordDeserializer(BeanDeserializer standard) {
    super(standard);
  }

  @Override
  public void resolve(DeserializationContext context) throws JsonMappingException {
    super.resolve(context);
    if (_propertyBasedCreator == null
        || _beanProperties.size() > Long.SIZE
        || _propertyBasedCreator.properties().size() != _beanProperties.size()
        || _delegateDeserializer != null
        || _arrayDelegateDeserializer != null
        || _anySetter != null
        || _injectables != null
        || _objectIdReader != null
        || _unwrappedPropertyHandler != null
        || _externalTypeIdHandler != null) {
      return;
    }
    var ordered = new SettableBeanProperty[_beanProperties.size()];
    for (SettableBeanProperty component : _propertyBasedCreator.properties()) {
      if (component.getCreatorIndex() >= ordered.length
          || !component.findAliases(context.getConfig()).isEmpty()) {
        return;
      }
      ordered[component.getCreatorIndex()] = component;
    }
    names =
        Arrays.stream(ordered)
            .map(component -> new SerializedString(component.getName()))
            .toArray(SerializedString[]::new);
    takesArgumentsUnchanged =
        _valueInstantiator instanceof RequiredFields.CheckingInstantiator
            && _valueInstantiator.getFromObjectArguments(context.getConfig()).length
                == ordered.length
            && Arrays.stream(ordered)
                .allMatch(component -> component.getInjectableValueId() == null);
    components = ordered;
  }

  /** The superclass unwraps only an instance of exactly its own class, which its copies are. */
  @Override
  public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
    return withIgnoreAllUnknown(_ignoreAllUnknown).unwrappingDeserializer(transformer);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    if (components.length == 0
        || context.getActiveView() != null
        || !parser.isExpectedStartObjectToken()
        || !(parser.getParsingContext() instanceof JsonReadContext object)) {
      return super.deserialize(parser, context);
    }
    var arguments = new Object[components.length];
    long presenceMask = 0;
    DupDetector detector = object.getDupDetector();
    TokenBuffer unknownFields = null;
    int expectedIndex = 0;
    while (true) {
      object.withDupDetector(null);
      boolean isExpected = parser.nextFieldName(names[expectedIndex]);
      // A nested value derives its detector from this one.
      object.withDupDetector(detector);
      if (!parser.hasToken(JsonToken.FIELD_NAME)) {
        Object record = createRecord(parser, context, arguments, presenceMask);
        return unknownFields == null
            ? record
            : handleUnknownProperties(context, record, unknownFields);
      }
      String name = parser.currentName();
      SettableBeanProperty component =
          isExpected ? components[expectedIndex] : _propertyBasedCreator.findCreatorProperty(name);
      if (detector != null
          && (component == null
              ? detector.isDup(name)
              : isPresent(presenceMask, component.getCreatorIndex()))) {
        throw new JsonParseException(parser, "Duplicate field '" + name + "'");
      }
      parser.nextToken();
      if (component != null) {
        arguments[component.getCreatorIndex()] =
            _deserializeWithErrorWrapping(parser, context, component);
        presenceMask |= 1L << component.getCreatorIndex();
        expectedIndex = Math.min(component.getCreatorIndex() + 1, components.length - 1);
      } else if (isErrorIfUnknown(name, context)) {
        // A missing field is reported first.
        unknownFields =
            unknownFields == null ? context.bufferForInputBuffering(parser) : unknownFields;
        unknownFields.writeFieldName(name);
        unknownFields.copyCurrentStructure(parser);
      } else {
        handleUnknownVanilla(parser, context, handledType(), name);
      }
    }
  }

  private boolean isErrorIfUnknown(String name, DeserializationContext context) {
    return context.isEnabled(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        && !IgnorePropertiesUtil.shouldIgnore(name, _ignorableProps, _includableProps);
  }

  private static boolean isPresent(long presenceMask, int index) {
    return (presenceMask & (1L << index)) != 0;
  }

  private Object createRecord(
      JsonParser parser, DeserializationContext context, Object[] arguments, long presenceMask)
      throws IOException {
    try {
      if (takesArgumentsUnchanged
          && Long.bitCount(presenceMask) == arguments.length
          && !context.isEnabled(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)) {
        return _valueInstantiator.createFromObjectWith(context, arguments);
      }
      PropertyValueBuffer buffer = _propertyBasedCreator.startBuilding(parser, context, null);
      for (int index = 0; index < arguments.length; index++) {
        if (isPresent(presenceMask, index)) {
          buffer.assignParameter(components[index], arguments[index]);
        }
      }
      return _propertyBasedCreator.build(context, buffer);
    } catch (IOException | RuntimeException e) {
      return wrapInstantiationProblem(e, context);
    }
  }
}
