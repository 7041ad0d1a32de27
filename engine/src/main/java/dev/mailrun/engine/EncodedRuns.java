package dev.mailrun.engine;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.mailrun.engine.format.RunRecord;
import java.io.IOException;

/** What the store needs to know of a run record, without decoding it. */
public final class EncodedRuns {
  private EncodedRuns() {}

  public static boolean isOpen(byte[] record) {
    CodedInputStream input = CodedInputStream.newInstance(record);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == RunRecord.FINAL_STATUS_FIELD_NUMBER) {
          return false;
        }
        input.skipField(tag);
      }
      return true;
    } catch (IOException malformed) {
      // The answer only selects where the record is stored. Run.decode reports the error.
      return false;
    }
  }
}
