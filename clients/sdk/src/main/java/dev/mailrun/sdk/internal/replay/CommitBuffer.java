package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.UnreadEventPolicy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects what a handler has done since its last commit. It normally yields one command, and
 * several only if one would exceed the limits of a commit.
 */
final class CommitBuffer {
  /** Leaves room for a status value, a result, labels and the fixed fields. */
  private static final int MAX_ENTRY_BYTES_PER_COMMIT =
      Limits.MAX_COMMIT_BYTES - 2 * Limits.MAX_PAYLOAD_BYTES - (256 << 10);

  /**
   * A node copies the event of each decoding error, and applies a commit in one turn of its loop.
   * This limit admits the errors of about one batch of events.
   */
  private static final int MAX_UNDECODABLE_BYTES_PER_COMMIT = 4 << 20;

  private static final int MIN_UNDECODABLE_EVENT_BYTES =
      MAX_UNDECODABLE_BYTES_PER_COMMIT / Limits.MAX_OUTCOME_EVENTS;

  private final String runId;
  private final long instanceId;
  private final int generation;
  private final boolean reportsStatusPosition;
  private final List<HistoryEntry> entries = new ArrayList<>(2);

  /** The scheme that the handler uses, if the run has not recorded one. */
  private final @Nullable KeyScheme unrecordedKeyScheme;

  private final @Nullable CodecRecord unrecordedCodec;

  /** The indexes of the entries that begin a commit because of earlier decoding errors. */
  private final BitSet splitIndexes = new BitSet(0);

  private int undecodableBytes;
  private long replyBytes;
  private boolean hasUnrecordedStep;
  private boolean hasStrictHost;

  /** The last position at which the strict host has used the lenient rules, or -1. */
  private int lenientPosition = -1;

  private @Nullable Payload statusValue;

  /** The number of buffered entries that precede {@link #statusValue}. */
  private int statusEntryIndex;

  private @Nullable UnreadEventPolicy policy;
  private @Nullable LabelBuffer labels;

  CommitBuffer(Task task, UnreadEventPolicy policy, CodecRecord codec) {
    this.unrecordedCodec = task.getCodec().getVersion() < codec.getVersion() ? codec : null;
    this.runId = task.getRunId();
    this.instanceId = task.getInstanceId();
    this.generation = task.getGeneration();
    this.reportsStatusPosition = task.getStateMachineVersion() >= 5;
    this.unrecordedKeyScheme =
        task.getKeyScheme() == KeyScheme.KEY_SCHEME_UNSPECIFIED
            ? StepKeys.selectScheme(task)
            : null;
    if (task.getHistoryLength() == 0 || !policy.equals(task.getUnreadEventPolicy())) {
      this.policy = policy;
    }
  }

  private CommitBuffer(CommitBuffer previous) {

    this.runId = previous.runId;
    this.instanceId = previous.instanceId;
    this.generation = previous.generation;
    this.reportsStatusPosition = previous.reportsStatusPosition;
    this.unrecordedKeyScheme = null;
    this.unrecordedCodec = null;
    this.hasStrictHost = previous.hasStrictHost;
    this.lenientPosition = previous.lenientPosition;
  }

  /** Returns commits that can follow those of this buffer, which stays unchanged. */
  List<Command> createCommits(int firstPosition, List<HistoryEntry> nextEntries) {
    var next = new CommitBuffer(this);
    nextEntries.forEach(next::add);
    return next.drain(firstPosition, commit -> {});
  }

  void add(HistoryEntry entry) {
    entries.add(entry);
    replyBytes += entry.getMarker().getReply().getData().size();
    hasUnrecordedStep = false;
  }

  long getReplyBytes() {
    return replyBytes;
  }

  /** Returns whether the replies alone need more than one commit. */
  boolean isFull() {
    return replyBytes > MAX_ENTRY_BYTES_PER_COMMIT;
  }

  /**
   * Notes that the next entry is a decoding error that the next task would find again. One after a
   * step's entry is not, and so stays in the commit of its step.
   */
  void countDecodeError(int payloadBytes) {
    int costBytes = Math.max(payloadBytes, MIN_UNDECODABLE_EVENT_BYTES);
    undecodableBytes += costBytes;
    if (undecodableBytes > MAX_UNDECODABLE_BYTES_PER_COMMIT) {
      splitIndexes.set(entries.size());
      undecodableBytes = costBytes;
    }
  }

  /** Returns whether the commits carry a later {@link CodecRecord} than {@code task} has. */
  boolean raisesCodecVersion(Task task) {
    return unrecordedCodec != null && task.getCodec().getVersion() < unrecordedCodec.getVersion();
  }

  void markStrictHost() {
    hasStrictHost = true;
  }

  /** A commit at {@code position} must leave those rules to later replays, so it is not strict. */
  void markLenientRules(int position) {
    lenientPosition = position;
  }

  void markStepStarted() {
    hasUnrecordedStep = true;
  }

  void setStatusValue(Payload statusValue) {
    this.statusValue = statusValue;
    statusEntryIndex = entries.size();
  }

  /** Sets a label to its encoded form {@code label}, or removes it if that is null. */
  void changeLabel(String name, @Nullable String label) {
    if (labels == null) {
      labels = new LabelBuffer(entries.size());
    }
    labels.changeLabel(name, label);
  }

  /** Records of scopes can wait for the next commit, because a replay would recompute them. */
  boolean needsCommitBeforeStep() {
    for (HistoryEntry entry : entries) {
      if (!entry.getMarker().hasScope()) {
        return true;
      }
    }
    return statusValue != null || labels != null;
  }

  /** Empties the buffer into commits, and applies {@code end} to the last one. */
  List<Command> drain(int firstPosition, Consumer<CommitTask.Builder> end) {
    List<Command> commands = new ArrayList<>(1);
    CommitTask.Builder commit = startCommit(firstPosition);
    int commitBytes = 0;
    int announcementIndex = entries.size();
    long announcementBytes = 0;
    while (announcementIndex > 0 && StepRunner.announcesStep(entries.get(announcementIndex - 1))) {
      announcementBytes += entries.get(--announcementIndex).getSerializedSize();
    }
    for (int index = 0; index < entries.size(); index++) {
      HistoryEntry entry = entries.get(index);
      // A run can park at its quota only before the trailing announcements. So they begin a commit
      // unless all of them fit, and the commit before them is not partial.
      boolean beginsAnnouncements = index == announcementIndex && index > 0;
      long addedBytes = beginsAnnouncements ? announcementBytes : entry.getSerializedSize();
      int addedCount = beginsAnnouncements ? entries.size() - index : 1;
      if (commitBytes + addedBytes > MAX_ENTRY_BYTES_PER_COMMIT
          || splitIndexes.get(index)
          || commit.getEntriesCount() + addedCount > Limits.MAX_COMMIT_ENTRIES) {
        commands.add(toCommand(commit.setPartial(!beginsAnnouncements)));
        commit = startCommit(firstPosition + index);
        commitBytes = 0;
      }
      commitBytes += entry.getSerializedSize();
      addLabelChanges(commit, index);
      commit.addEntries(entry);
    }
    addLabelChanges(commit, entries.size());
    entries.clear();
    splitIndexes.clear();
    undecodableBytes = 0;
    replyBytes = 0;
    end.accept(commit);
    commands.add(toCommand(commit));
    return commands;
  }

  /** Adds the label changes if they precede the entry at {@code index}, which a replay passes. */
  private void addLabelChanges(CommitTask.Builder commit, int index) {
    if (labels != null && labels.getEntryIndex() == index) {
      commit.setLabelChanges(labels.toProto(index - commit.getEntriesCount()));
      labels = null;
    }
  }

  /** Discards what the handler has done since its last step, which the next task does again. */
  void discardAfterLastStep() {
    while (!entries.isEmpty()
        && !entries.getLast().hasStep()
        && (entries.getLast().getMarker().getKind() != MarkerKind.MARKER_KIND_DECODE_FAILURE
            || isRecomputable(entries.getLast()))) {
      entries.removeLast();
    }
    statusValue = null;
  }

  /** Reports a failure. Step results are committed first, so that a retry does not repeat them. */
  List<Command> drainWithFailure(int firstPosition, FailTask.Builder failure) {
    List<Command> commands = new ArrayList<>(2);
    boolean isLastEntry = true;
    while (!entries.isEmpty() && isRecomputable(entries.getLast())) {
      HistoryEntry dropped = entries.removeLast();
      if (isLastEntry && EventDecoder.isHandlerError(dropped)) {
        failure.setDecodingFailed(true);
      }
      isLastEntry &= ScopeRunner.isFailureMarker(dropped);
    }
    boolean hasStep = entries.stream().anyMatch(HistoryEntry::hasStep);
    int position = firstPosition + (hasStep ? entries.size() : 0);
    commands.addAll(drainSteps(firstPosition));
    failure
        .setInstanceId(instanceId)
        .setGeneration(generation)
        .setPosition(position)
        .setStepStarted(hasUnrecordedStep);
    commands.add(Command.newBuilder().setRunId(runId).setFailTask(failure).build());
    return commands;
  }

  /** Returns no commits unless a step has an entry. The handler must then unwind. */
  List<Command> drainSteps(int firstPosition) {
    if (labels != null && labels.getEntryIndex() >= entries.size()) {
      // The next task executes that code again, and may take another branch.
      labels = null;
    }
    return entries.stream().anyMatch(HistoryEntry::hasStep)
        ? drain(firstPosition, commit -> {})
        : List.of();
  }

  /**
   * Returns whether the next task can do without {@code entry}, if nothing follows it. Such an
   * entry stays unrecorded at a failure, because fixed code may decode the event, stay in the
   * scope, or lack the call.
   */
  private static boolean isRecomputable(HistoryEntry entry) {
    return switch (entry.getMarker().getKind()) {
      case MARKER_KIND_TIME,
          MARKER_KIND_RANDOM,
          MARKER_KIND_VERSION,
          MARKER_KIND_CANCELLATION_CHECK ->
          true;
      default -> EventDecoder.isHandlerError(entry) || ScopeRunner.isFailureMarker(entry);
    };
  }

  private CommitTask.Builder startCommit(int position) {
    CommitTask.Builder commit =
        CommitTask.newBuilder()
            .setInstanceId(instanceId)
            .setGeneration(generation)
            .setPosition(position);
    if (statusValue != null) {
      commit.setStatusValue(statusValue);
      if (reportsStatusPosition) {
        commit.setStatusPosition(position + Math.min(statusEntryIndex, entries.size()));
      }
      statusValue = null;
    }
    if (policy != null) {
      commit.setUnreadEventPolicy(policy);
      policy = null;
    }
    return commit;
  }

  private Command toCommand(CommitTask.Builder commit) {
    if (unrecordedKeyScheme != null) {
      commit.setKeyScheme(unrecordedKeyScheme);
    }
    if (hasStrictHost && commit.getPosition() > lenientPosition) {
      commit.setHasStrictHost(true);
    }
    if (unrecordedCodec != null) {
      commit.setCodec(unrecordedCodec);
    }
    return Command.newBuilder().setRunId(runId).setCommit(commit).build();
  }
}
