package example.shipments;

import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.RequestResult;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.SendResult;
import example.shipments.ShipmentWorkflow.AddressChange;
import example.shipments.ShipmentWorkflow.AddressReply;
import example.shipments.ShipmentWorkflow.Order;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.util.Assert;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** The HTTP API. Every request is safe to repeat, and status 503 asks the caller to do so. */
@RestController
@RequestMapping("/shipments")
class ShipmentController {
  record ShipmentSummary(String id, String status) {}

  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_LISTED_SHIPMENTS = 100;

  private final MailrunClient client;

  ShipmentController(MailrunClient client) {
    this.client = client;
  }

  @PutMapping("/{id}")
  ResponseEntity<Void> createShipment(@PathVariable String id, @RequestBody Order order) {
    Assert.hasText(order.customer(), "customer must not be blank");
    Assert.hasText(order.address(), "address must not be blank");
    var labels = Map.of("customer", order.customer(), "status", "NEW");
    return switch (client.start(id, ShipmentWorkflow.NAME, order, labels)) {
      case STARTED -> ResponseEntity.status(HttpStatus.CREATED).build();
      case ALREADY_EXISTS -> ResponseEntity.ok().build();
      case CONFLICT ->
          throw new ResponseStatusException(HttpStatus.CONFLICT, "The ID belongs to another order");
    };
  }

  @GetMapping
  List<ShipmentSummary> listShipments(@RequestParam String customer) {
    return client
        .listRuns(RunFilter.ALL.withWorkflow(ShipmentWorkflow.NAME).withLabel("customer", customer))
        .limit(MAX_LISTED_SHIPMENTS)
        .map(run -> new ShipmentSummary(run.runId(), run.labels().get("status")))
        .toList();
  }

  @PostMapping("/{id}/address")
  AddressReply changeAddress(
      @PathVariable String id,
      @RequestHeader("Idempotency-Key") String idempotencyKey,
      @RequestBody AddressChange change) {
    Assert.hasText(change.address(), "address must not be blank");
    RequestResult<AddressReply> result =
        client.request(
            id,
            ShipmentWorkflow.CHANGE_ADDRESS,
            change,
            ReferenceId.of(idempotencyKey),
            AddressReply.class,
            REPLY_TIMEOUT);
    if (result.send() instanceof SendResult.Refused refused) {
      throw new ResponseStatusException(toStatus(refused.code()), refused.message());
    }
    if (result.send() instanceof SendResult.Duplicate duplicate && duplicate.conflict()) {
      throw new ResponseStatusException(
          HttpStatus.CONFLICT, "The Idempotency-Key belongs to another change");
    }
    return switch (result.reply().state()) {
      case REPLIED -> result.reply().value();
      case PENDING ->
          throw new ResponseStatusException(
              HttpStatus.SERVICE_UNAVAILABLE, "The change is stored, and has no reply yet");
      case NONE, EXPIRED ->
          throw new ResponseStatusException(HttpStatus.CONFLICT, "The shipment has ended");
    };
  }

  @ExceptionHandler
  ProblemDetail handleInvalidArgument(IllegalArgumentException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.BAD_REQUEST, e.getMessage());
  }

  @ExceptionHandler
  ProblemDetail handleRefusal(RequestRefusedException e) {
    return ProblemDetail.forStatusAndDetail(toStatus(e.getCode()), e.getMessage());
  }

  @ExceptionHandler
  ProblemDetail handleUnknownOutcome(OutcomeUnknownException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.SERVICE_UNAVAILABLE, e.getMessage());
  }

  private static HttpStatus toStatus(ErrorCode code) {
    return switch (code) {
      case RUN_NOT_FOUND -> HttpStatus.NOT_FOUND;
      case RUN_CLOSED -> HttpStatus.CONFLICT;
      case INVALID_ARGUMENT, PAYLOAD_TOO_LARGE -> HttpStatus.BAD_REQUEST;
      default ->
          code.isRetryable() ? HttpStatus.SERVICE_UNAVAILABLE : HttpStatus.INTERNAL_SERVER_ERROR;
    };
  }
}
