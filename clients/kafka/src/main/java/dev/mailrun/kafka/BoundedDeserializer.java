package dev.mailrun.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Copies the keys and values of one poll up to a size, and omits the rest. Kafka's own limits count
 * records or compressed bytes.
 */
final class BoundedDeserializer extends ByteArrayDeserializer implements ClusterResourceListener {
  private static final byte[] OMITTED = new byte[0];
  private static final int FIELDS_PER_RECORD = 2;

  private final long maxBytes;
  private final Runnable metadataListener;
  private long byteCount;
  private int fieldCount;

  /** The consumer calls {@code metadataListener} before it uses new metadata for a fetch. */
  BoundedDeserializer(long maxBytes, Runnable metadataListener) {
    this.maxBytes = maxBytes;
    this.metadataListener = metadataListener;
  }

  /** Returns whether {@code record} must be read again. The first one of a poll never is. */
  @SuppressWarnings("ReferenceEquality") // An empty key or value is another array.
  static boolean isOmitted(ConsumerRecord<byte[], byte[]> record) {
    return record.key() == OMITTED || record.value() == OMITTED;
  }

  void beginPoll() {
    byteCount = 0;
    fieldCount = 0;
  }

  @Override
  public byte[] deserialize(String topic, Headers headers, ByteBuffer data) {
    // Until its name and value are read, a header retains the buffer of the whole record.
    for (Header header : headers) {
      var _ = header.key();
      var _ = header.value();
    }
    if (++fieldCount > FIELDS_PER_RECORD && byteCount >= maxBytes) {
      return OMITTED;
    }
    byteCount += data.remaining();
    return super.deserialize(topic, headers, data);
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    metadataListener.run();
  }
}
