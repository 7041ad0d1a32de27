package dev.mailrun.cluster.control;

import dev.mailrun.cluster.wire.GroupReport;

/** The last report about a group, and the node that sent it as the group's leader. */
record LeaderReport(int leaderNodeId, GroupReport report) {}
