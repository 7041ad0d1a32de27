package dev.mailrun.values;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import lombok.AllArgsConstructor;
import lombok.Builder;
import lombok.Data;
import lombok.NoArgsConstructor;
import lombok.Value;
import lombok.extern.jackson.Jacksonized;

/** The kinds of Java classes that applications use as payloads. */
final class JavaValues {
  enum Service {
    ECONOMY,
    EXPRESS
  }

  record Parcel(String label, long grams, Service service, Optional<BigDecimal> insuredValue) {}

  record Page<T>(List<T> items, boolean isLast) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes({@JsonSubTypes.Type(Booked.class), @JsonSubTypes.Type(Declined.class)})
  sealed interface Booking {}

  record Booked(double price) implements Booking {}

  record Declined() implements Booking {}

  /** Has no getter, no equals, and a constructor whose parameters are not in field order. */
  static final class Invoice {
    private final long cents;
    private final long dutyCents;
    private final byte[] signature;

    Invoice(long dutyCents, long cents, byte[] signature) {
      this.cents = cents;
      this.dutyCents = dutyCents;
      this.signature = signature;
    }

    long cents() {
      return cents;
    }
  }

  @Value
  static class Address {
    String street;
    String city;
    boolean isResidential;
  }

  @Data
  @NoArgsConstructor
  @AllArgsConstructor
  static class Contact {
    private String eMail;
    private boolean isPrimary;
    private Boolean isVerified;
  }

  @Value
  @Builder
  @Jacksonized
  static class Quote {
    String carrier;
    BigDecimal price;
  }

  private JavaValues() {}
}
