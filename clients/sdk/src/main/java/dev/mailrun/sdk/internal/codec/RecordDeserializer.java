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
 * Reads a record as Jackson does, in three quarters of the time. A plain loop's replay spends most
 * of its time here (journal/long-run-cost.md).
 *
 * <p>It expects the fields in the order of the components, which saves looking up their names. And
 * it detects a repeated component itself, which saves the parser a set of names for each object.
 */
final class RecordDeserializer extends BeanDeserializer {
  private static final long serialVersionUID = 1;

  /** Empty if the record uses a feature of Jackson that only the superclass implements. */
  private SettableBeanProperty[] components = {};

  private SerializedString[] names = {};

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
    PropertyValueBuffer arguments = _propertyBasedCreator.startBuilding(parser, context, null);
    DupDetector detector = object.getDupDetector();
    TokenBuffer unknownFields = null;
    int expectedIndex = 0;
    while (true) {
      object.withDupDetector(null);
      boolean isExpected = parser.nextFieldName(names[expectedIndex]);
      // A nested value derives its detector from this one.
      object.withDupDetector(detector);
      if (!parser.hasToken(JsonToken.FIELD_NAME)) {
        Object record = createRecord(context, arguments);
        return unknownFields == null
            ? record
            : handleUnknownProperties(context, record, unknownFields);
      }
      String name = parser.currentName();
      SettableBeanProperty component =
          isExpected ? components[expectedIndex] : _propertyBasedCreator.findCreatorProperty(name);
      if (detector != null
          && (component == null ? detector.isDup(name) : arguments.hasParameter(component))) {
        throw new JsonParseException(parser, "Duplicate field '" + name + "'");
      }
      parser.nextToken();
      if (component != null) {
        arguments.assignParameter(
            component, _deserializeWithErrorWrapping(parser, context, component));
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

  private Object createRecord(DeserializationContext context, PropertyValueBuffer arguments)
      throws IOException {
    try {
      return _propertyBasedCreator.build(context, arguments);
    } catch (IOException | RuntimeException e) {
      return wrapInstantiationProblem(e, context);
    }
  }
}
