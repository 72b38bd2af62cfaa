package io.wimbrel.testkit.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Streams protobuf messages to and from JSON. Protobuf's JsonFormat cannot share a stream with the
 * enclosing line, and takes up to twice the CPU time; see journal/history-recording.md.
 */
final class MessageJson {
  /** The default buffer pool would be contended by the threads that parse one line at a time. */
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .rootValueSeparator("")
          .build();

  private MessageJson() {}

  static void writeMessage(JsonGenerator generator, Message message) {
    generator.writeStartObject();
    for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
      generator.writeName(entry.getKey().getName());
      writeValue(generator, entry.getValue());
    }
    generator.writeEndObject();
  }

  private static void writeValue(JsonGenerator generator, Object value) {
    switch (value) {
      case Integer number -> generator.writeNumber(number);
      case Long number -> generator.writeNumber(number);
      case Number number -> generator.writeNumber(number.doubleValue());
      case Boolean flag -> generator.writeBoolean(flag);
      case ByteString bytes -> generator.writeBinary(bytes.toByteArray());
      case EnumValueDescriptor constant -> generator.writeString(constant.getName());
      case Message message -> writeMessage(generator, message);
      case List<?> elements -> {
        generator.writeStartArray();
        elements.forEach(element -> writeValue(generator, element));
        generator.writeEndArray();
      }
      default -> generator.writeString((String) value);
    }
  }

  /** Reads the object that starts at the parser's current token. */
  static Message readMessage(JsonParser parser, Message.Builder builder) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      FieldDescriptor field = builder.getDescriptorForType().findFieldByName(name);
      if (field == null) {
        throw new IllegalArgumentException(
            builder.getDescriptorForType().getName() + " has no field '" + name + "'");
      }
      parser.nextToken();
      if (field.isRepeated()) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          builder.addRepeatedField(field, readValue(parser, builder, field));
        }
      } else {
        builder.setField(field, readValue(parser, builder, field));
      }
    }
    return builder.build();
  }

  private static Object readValue(
      JsonParser parser, Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> parser.getIntValue();
      case LONG -> parser.getLongValue();
      case FLOAT -> parser.getFloatValue();
      case DOUBLE -> parser.getDoubleValue();
      case BOOLEAN -> parser.getBooleanValue();
      case STRING -> parser.getString();
      case BYTE_STRING -> ByteString.copyFrom(parser.getBinaryValue());
      case MESSAGE -> readMessage(parser, parent.newBuilderForField(field));
      case ENUM -> {
        EnumValueDescriptor constant = field.getEnumType().findValueByName(parser.getString());
        if (constant == null) {
          throw new IllegalArgumentException(
              field.getName() + " has the unknown value '" + parser.getString() + "'");
        }
        yield constant;
      }
    };
  }
}
