package dev.mailrun.values;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.swagger.v3.oas.annotations.media.Schema;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.openapitools.jackson.nullable.JsonNullable;

/** Classes with the members and annotations that OpenAPI Generator gives its models. */
public final class ApiModelSamples {
  /** The form of a client's model. */
  @lombok.EqualsAndHashCode
  @lombok.ToString
  static class Order {
    private @Nullable Long id;
    private JsonNullable<String> note = JsonNullable.undefined();
    private @Nullable Map<String, Object> additionalProperties;

    Order() {}

    @JsonCreator
    Order(@JsonProperty("id") @Nullable Long id) {
      this.id = id;
    }

    @JsonProperty("id")
    @JsonInclude(JsonInclude.Include.USE_DEFAULTS)
    public @Nullable Long getId() {
      return id;
    }

    @JsonIgnore
    public String getNote() {
      return note.orElse(null);
    }

    public void setNote(String note) {
      this.note = JsonNullable.of(note);
    }

    @JsonProperty("note")
    @JsonInclude(JsonInclude.Include.USE_DEFAULTS)
    public JsonNullable<String> getNote_JsonNullable() {
      return note;
    }

    @JsonProperty("note")
    public void setNote_JsonNullable(JsonNullable<String> note) {
      this.note = note;
    }

    @JsonAnySetter
    public Order putAdditionalProperty(String key, Object value) {
      if (additionalProperties == null) {
        additionalProperties = new HashMap<>();
      }
      additionalProperties.put(key, value);
      return this;
    }

    @JsonAnyGetter
    public Map<String, Object> getAdditionalProperties() {
      return additionalProperties;
    }
  }

  /** The form of a Spring server's model. */
  @lombok.Setter
  @lombok.EqualsAndHashCode
  @lombok.ToString
  static class Shipment {
    private JsonNullable<LocalDate> dueDate = JsonNullable.undefined();
    private JsonNullable<List<Order>> orders = JsonNullable.undefined();
    private List<String> tags = new ArrayList<>();

    @JsonProperty("due_date")
    @JsonFormat(pattern = "dd.MM.yyyy")
    public JsonNullable<LocalDate> getDueDate() {
      return dueDate;
    }

    @JsonProperty("orders")
    public JsonNullable<List<Order>> getOrders() {
      return orders;
    }

    @Schema(name = "tags", requiredMode = Schema.RequiredMode.NOT_REQUIRED)
    @JsonProperty("tags")
    public List<String> getTags() {
      return tags;
    }
  }

  record Patch(JsonNullable<Long> cents, JsonNullable<String> note) {}

  private ApiModelSamples() {}

  public static List<ValueSample<?>> listSamples() {
    var cleared = new Order(17L).putAdditionalProperty("channel", "app");
    cleared.setNote(null);
    var shipment = new Shipment();
    shipment.setDueDate(JsonNullable.of(LocalDate.of(2030, 1, 2)));
    shipment.setOrders(JsonNullable.of(List.of(new Order(17L))));
    return List.of(
        ValueSample.of(Order.class, new Order(17L), "{\"id\":17}"),
        ValueSample.of(Order.class, cleared, "{\"id\":17,\"note\":null,\"channel\":\"app\"}"),
        ValueSample.of(Shipment.class, new Shipment(), "{}"),
        ValueSample.of(
            Shipment.class, shipment, "{\"due_date\":\"02.01.2030\",\"orders\":[{\"id\":17}]}"),
        ValueSample.of(
            Patch.class,
            new Patch(JsonNullable.of(5L), JsonNullable.undefined()),
            "{\"cents\":5}"));
  }
}
