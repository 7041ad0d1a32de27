package dev.mailrun.simulator.history;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.RunDescription;
import java.util.List;

/** What queries return for a closed run. The entries are those of its last generation. */
public record FinalState(
    RunDescription description, List<MailboxEvent> events, List<HistoryEntry> entries) {}
