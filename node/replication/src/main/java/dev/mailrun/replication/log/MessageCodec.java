package dev.mailrun.replication.log;

import dev.mailrun.raft.Entry;
import dev.mailrun.raft.Message;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.proto.GroupMessage;
import org.jspecify.annotations.Nullable;

/** Converts Raft messages to and from their wire form. */
public final class MessageCodec {
  private MessageCodec() {}

  public static GroupMessage.Builder encode(int groupId, Message message) {
    GroupMessage.Builder wire =
        GroupMessage.newBuilder().setGroupId(groupId).setTerm(message.term());
    return switch (message) {
      case Message.Append append -> wire.setAppend(encodeAppend(append));
      case Message.AppendAccepted reply ->
          wire.setAppendAccepted(
              GroupMessage.AppendAccepted.newBuilder()
                  .setMatchIndex(reply.matchIndex())
                  .setRecoveryId(reply.recoveryId()));
      case Message.AppendLogged reply ->
          wire.setAppendLogged(
              GroupMessage.AppendLogged.newBuilder().setMatchIndex(reply.matchIndex()));
      case Message.AppendRejected reply ->
          wire.setAppendRejected(
              GroupMessage.AppendRejected.newBuilder()
                  .setPreviousIndex(reply.previousIndex())
                  .setHintIndex(reply.hintIndex())
                  .setHintTerm(reply.hintTerm())
                  .setRecoveryId(reply.recoveryId()));
      case Message.Heartbeat heartbeat ->
          wire.setHeartbeat(
              GroupMessage.Heartbeat.newBuilder()
                  .setCommitIndex(heartbeat.commitIndex())
                  .setMatchIndex(heartbeat.matchIndex())
                  .setReadId(heartbeat.readId()));
      case Message.HeartbeatReply reply ->
          wire.setHeartbeatReply(
              GroupMessage.HeartbeatReply.newBuilder()
                  .setReadId(reply.readId())
                  .setRecoveryId(reply.recoveryId()));
      case Message.VoteRequest request ->
          wire.setVoteRequest(
              GroupMessage.VoteRequest.newBuilder()
                  .setPreVote(request.preVote())
                  .setLastIndex(request.lastIndex())
                  .setLastTerm(request.lastTerm()));
      case Message.VoteReply reply ->
          wire.setVoteReply(
              GroupMessage.VoteReply.newBuilder()
                  .setPreVote(reply.preVote())
                  .setGranted(reply.granted())
                  .setSuspect(reply.trust().isSuspect())
                  .setUnverified(reply.trust() == Trust.UNVERIFIED));
      case Message.TimeoutNow _ -> wire.setTimeoutNow(GroupMessage.TimeoutNow.getDefaultInstance());
      case Message.Recovered recovered ->
          wire.setRecovered(
              GroupMessage.Recovered.newBuilder().setRecoveryId(recovered.recoveryId()));
    };
  }

  private static GroupMessage.Append.Builder encodeAppend(Message.Append append) {
    GroupMessage.Append.Builder wire =
        GroupMessage.Append.newBuilder()
            .setPreviousIndex(append.previousIndex())
            .setPreviousTerm(append.previousTerm())
            .setCommitIndex(append.commitIndex());
    for (Entry entry : append.entries()) {
      wire.addEntries(Records.encodeEntry(entry));
    }
    return wire;
  }

  /** Returns null for a message that is not one of Raft's. */
  public static @Nullable Message decode(GroupMessage wire) {
    long term = wire.getTerm();
    return switch (wire.getBodyCase()) {
      case APPEND -> decodeAppend(term, wire.getAppend());
      case APPEND_ACCEPTED -> {
        var reply = wire.getAppendAccepted();
        yield new Message.AppendAccepted(term, reply.getMatchIndex(), reply.getRecoveryId());
      }
      case APPEND_LOGGED -> new Message.AppendLogged(term, wire.getAppendLogged().getMatchIndex());
      case APPEND_REJECTED -> {
        var reply = wire.getAppendRejected();
        yield new Message.AppendRejected(
            term,
            reply.getPreviousIndex(),
            reply.getHintIndex(),
            reply.getHintTerm(),
            reply.getRecoveryId());
      }
      case HEARTBEAT -> {
        var heartbeat = wire.getHeartbeat();
        yield new Message.Heartbeat(
            term, heartbeat.getCommitIndex(), heartbeat.getMatchIndex(), heartbeat.getReadId());
      }
      case HEARTBEAT_REPLY -> {
        var reply = wire.getHeartbeatReply();
        yield new Message.HeartbeatReply(term, reply.getReadId(), reply.getRecoveryId());
      }
      case VOTE_REQUEST -> {
        var request = wire.getVoteRequest();
        yield new Message.VoteRequest(
            term, request.getPreVote(), request.getLastIndex(), request.getLastTerm());
      }
      case VOTE_REPLY -> {
        var reply = wire.getVoteReply();
        yield new Message.VoteReply(
            term,
            reply.getPreVote(),
            reply.getGranted(),
            Records.decodeTrust(reply.getSuspect(), reply.getUnverified()));
      }
      case TIMEOUT_NOW -> new Message.TimeoutNow(term);
      case RECOVERED -> new Message.Recovered(term, wire.getRecovered().getRecoveryId());
      case SNAPSHOT_REQUEST, SNAPSHOT_CHUNK, SNAPSHOT_REPLY, CHECKPOINT, BODY_NOT_SET -> null;
    };
  }

  private static Message decodeAppend(long term, GroupMessage.Append append) {
    return new Message.Append(
        term,
        append.getPreviousIndex(),
        append.getPreviousTerm(),
        Records.decodeEntries(append.getPreviousIndex(), append.getEntriesList()),
        append.getCommitIndex());
  }
}
