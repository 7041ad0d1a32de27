package dev.mailrun.simulator.accounting;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What senders, handlers and operators know about the payments of one simulation. */
public final class Ledger {
  /** An event in a mailbox. */
  record Location(String runId, long sequence) {}

  /** Where each payment was accepted, by payment ID. */
  final Map<Long, Location> acceptedPayments = new TreeMap<>();

  /** The events that a wait or closeMailbox has returned to a handler. */
  final Set<Location> receivedEvents = new HashSet<>();

  final Set<Location> undecodableEvents = new HashSet<>();

  /** The events whose booking step has a durable result. */
  final Set<Location> bookedEvents = new HashSet<>();

  /** The payment IDs that a handler's last step has processed. */
  final Map<Location, Long> shippedPayments = new HashMap<>();

  final Set<Location> attemptedAcknowledgements = new HashSet<>();
  final Set<Location> acknowledgedLetters = new HashSet<>();
  final Set<Location> forcedLetters = new HashSet<>();

  /** Where operators were told that each dead letter went. */
  final Map<Location, Location> resentLetters = new HashMap<>();

  /** The input of the child that used each idempotency key. */
  final Map<String, String> childInputsByKey = new HashMap<>();

  /** Receives the ID of a run whose handler is about to close it. */
  Consumer<String> closeListener = _ -> {};
}
