package dev.mailrun.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.raft.TestGroup.Envelope;
import dev.mailrun.raft.TestReplica.DiskImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Interleaves ticks, syncs, deliveries and faults at random, and then demands progress. Set the
 * system property {@code raft.seeds} for a longer run.
 */
class RandomizedSafetyTest {
  private static final int SEED_COUNT = Integer.getInteger("raft.seeds", 1_000);
  private static final int STEP_COUNT = 8_000;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void committedEntriesAndConfirmedReadsSurviveRandomFaults(
      boolean replacesVoters, boolean logsBeforeSync) {
    long committedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        committedCount += new Execution(seed, replacesVoters, logsBeforeSync).run();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
    }
    assertThat(committedCount / SEED_COUNT).as("mean commits during faults").isGreaterThan(20);
  }

  private record Read(RaftNode node, long term, long readId, long minCommitIndex) {}

  private static final class Execution {
    private final TestGroup group;
    private final SplittableRandom random;
    private final boolean changesMembership;
    private final boolean replacesVoters;
    private final boolean logsBeforeSync;
    private final List<Read> reads = new ArrayList<>();
    private final List<Envelope> delayed = new ArrayList<>();
    private final Map<Integer, DiskImage> backups = new HashMap<>();
    private int isolatedId;

    Execution(int seed, boolean replacesVoters, boolean logsBeforeSync) {
      this.logsBeforeSync = logsBeforeSync;
      changesMembership = replacesVoters || seed % 3 == 0;
      this.replacesVoters = replacesVoters;
      group = new TestGroup(seed, seed % 2 == 0 ? 3 : 5, changesMembership ? 2 : 0);
      random = group.random;
    }

    long run() {
      for (int step = 0; step < STEP_COUNT; step++) {
        TestReplica replica = group.replicas.get(random.nextInt(group.replicas.size()));
        runStep(replica);
        group.checkSafety(replica);
        reads.removeIf(Execution::checkRead);
      }
      long committedCount = group.maxCommitIndex;
      group.runTicks(60);
      assertThat(group.getLeaderIds()).hasSize(1);
      TestReplica leader = group.get(group.getLeaderIds().getFirst());
      long index = leader.propose("final");
      group.runTicks(2);
      assertThat(index).isGreaterThan(committedCount);
      for (int memberId : leader.node.getMembership().getMembers()) {
        assertThat(group.getNode(memberId).getCommitIndex()).isEqualTo(index);
        assertThat(group.getNode(memberId).isSuspect()).isFalse();
      }
      return committedCount;
    }

    private void runStep(TestReplica replica) {
      int choice = random.nextInt(1000);
      if (choice < 560) {
        transmitMessage();
      } else if (choice < 660) {
        replica.node.flush();
      } else if (choice < 740) {
        replica.beginSync();
      } else if (choice < 790 && logsBeforeSync) {
        replica.completeLogWrite();
      } else if (choice < 850) {
        replica.completeSync();
      } else if (choice < 910) {
        replica.node.tick();
      } else if (choice < 960) {
        replica.propose("command " + random.nextInt());
      } else if (choice < 985) {
        RaftNode node = replica.node;
        reads.add(new Read(node, node.getTerm(), node.requestRead(), group.maxCommitIndex));
      } else {
        injectFault(replica);
      }
    }

    private void transmitMessage() {
      if (!delayed.isEmpty() && random.nextInt(100) == 0) {
        group.transmit(delayed.remove(random.nextInt(delayed.size())), true);
      }
      if (group.inFlight.isEmpty()) {
        return;
      }
      Envelope envelope = group.inFlight.remove(random.nextInt(Math.min(4, group.inFlight.size())));
      if (random.nextInt(20) == 0) {
        delayed.add(envelope);
      }
      group.transmit(envelope, random.nextInt(20) != 0 && !envelope.involves(isolatedId));
    }

    private void injectFault(TestReplica replica) {
      int otherId = 1 + random.nextInt(group.replicas.size());
      switch (random.nextInt(10)) {
        case 0 -> replica.restart();
        case 1 -> isolatedId = random.nextBoolean() ? replica.id : 0;
        case 2 -> replica.compact();
        case 3 -> replica.node.transferLeadership(otherId);
        case 4 -> group.replicas.forEach(r -> r.node.onPeerDisconnected(otherId, 0));
        case 5 -> backups.put(replica.id, replica.disk);
        case 6 -> loseData(replica);
        default -> changeMembership(otherId);
      }
    }

    /** Keeps at least one copy of every committed entry, by damaging one voter at a time. */
    private void loseData(TestReplica replica) {
      if (logsBeforeSync) {
        group.get(1).rollBackLoggedWrites();
        return;
      }
      boolean anySuspect =
          group.replicas.stream()
              .filter(r -> group.replicas.stream().anyMatch(o -> isVoterOf(r, o)))
              .anyMatch(r -> r.node.isSuspect() || r.disk.hardState().suspect());
      if (!anySuspect) {
        replica.restart(
            backups.getOrDefault(replica.id, DiskImage.createEmpty()).withTrust(Trust.LOST));
        backups.remove(replica.id);
      }
    }

    private static boolean isVoterOf(TestReplica replica, TestReplica observer) {
      return observer.node.getMembership().isVoter(replica.id);
    }

    private void changeMembership(int nodeId) {
      if (!changesMembership || group.getLeaderIds().isEmpty()) {
        return;
      }
      RaftNode leader = group.getNode(group.getLeaderIds().getFirst());
      Membership membership = leader.getMembership();
      if (!membership.contains(nodeId)) {
        leader.proposeMembership(membership.withLearner(nodeId));
      } else if (membership.resizing()) {
        List<Integer> jointIds = membership.jointVoters();
        leader.proposeMembership(
            random.nextBoolean()
                ? membership.withVoter(jointIds.getFirst())
                : membership.without(jointIds.getFirst()).without(jointIds.getLast()));
      } else if (!membership.jointVoters().isEmpty()) {
        int jointId = membership.jointVoters().get(random.nextInt(2));
        leader.proposeMembership(
            random.nextInt(4) == 0 ? membership.withVoter(jointId) : membership.without(jointId));
      } else if (membership.learners().stream().filter(leader::isFollowerResponsive).count() == 2
          && membership.learners().size() == 2) {
        leader.proposeMembership(membership.withResize(membership.learners()));
      } else if (membership.voters().size() == 5 && nodeId > 2 && membership.isVoter(nodeId)) {
        leader.proposeMembership(
            membership.withResize(
                List.of(membership.voters().getFirst(), membership.voters().getLast())));
      } else if (!membership.isVoter(nodeId) && leader.isFollowerResponsive(nodeId)) {
        List<Integer> voters = membership.voters();
        leader.proposeMembership(
            replacesVoters
                ? membership.withReplacement(nodeId, voters.get(random.nextInt(voters.size())))
                : membership.withVoter(nodeId));
      } else if (membership.voters().size() > 3) {
        leader.proposeMembership(membership.without(nodeId));
      }
    }

    /** Returns whether the read has ended. A confirmed read must not be stale. */
    private static boolean checkRead(Read read) {
      RaftNode node = read.node();
      if (read.readId() == 0 || !node.isLeader() || node.getTerm() != read.term()) {
        return true;
      }
      if (node.getConfirmedReadId() < read.readId()) {
        return false;
      }
      assertThat(node.getCommitIndex()).isGreaterThanOrEqualTo(read.minCommitIndex());
      return true;
    }
  }
}
