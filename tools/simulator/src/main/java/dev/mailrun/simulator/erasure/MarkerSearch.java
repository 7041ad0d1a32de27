package dev.mailrun.simulator.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the markers of some runs in bytes. LZ4 stores the first occurrence of a marker as it is,
 * but zstd recodes single bytes too, so the search also decompresses whatever is a frame of zstd.
 */
public final class MarkerSearch {
  /** A marker, and where it was found. */
  public record Finding(String runId, Marker marker, String location) {}

  private static final int ZSTD_MAGIC = 0x28B52FFD;
  private static final int MAX_FRAME_BYTES = 16 << 20;

  private final Map<String, Finding> findingsByText = new HashMap<>();
  private final Set<Finding> findings = new LinkedHashSet<>();

  public MarkerSearch(Collection<String> runIds) {
    for (String runId : runIds) {
      for (Marker marker : Marker.values()) {
        findingsByText.put(marker.format(runId), new Finding(runId, marker, ""));
      }
    }
  }

  public Set<Finding> getFindings() {
    return findings;
  }

  public void searchBytes(String location, byte[] bytes) {
    int textLength = 0;
    int lastBytes = 0;
    for (int index = 0; index < bytes.length; index++) {
      textLength = bytes[index] >= '0' ? textLength + 1 : 0;
      Finding found =
          textLength < Marker.LENGTH
              ? null
              : findingsByText.get(
                  new String(bytes, index + 1 - Marker.LENGTH, Marker.LENGTH, ISO_8859_1));
      if (found != null) {
        findings.add(new Finding(found.runId(), found.marker(), location));
      }
      lastBytes = lastBytes << Byte.SIZE | Byte.toUnsignedInt(bytes[index]);
      if (lastBytes == ZSTD_MAGIC) {
        searchFrame(location, bytes, index + 1 - Integer.BYTES);
      }
    }
  }

  private void searchFrame(String location, byte[] bytes, int offset) {
    try {
      long contentBytes = Zstd.getFrameContentSize(bytes, offset, bytes.length - offset);
      if (contentBytes > 0 && contentBytes <= MAX_FRAME_BYTES) {
        int frameBytes = (int) Zstd.findFrameCompressedSize(bytes, offset, bytes.length - offset);
        byte[] content = new byte[(int) contentBytes];
        Zstd.decompressByteArray(content, 0, content.length, bytes, offset, frameBytes);
        searchBytes(location, content);
      }
    } catch (ZstdException _) {
      // The bytes only begin like a frame, or it is torn.
    }
  }
}
