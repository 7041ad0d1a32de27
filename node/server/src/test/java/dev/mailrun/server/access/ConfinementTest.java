package dev.mailrun.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConfinementTest {
  private static final String PREFIX = "eu/";

  /** The kinds of requests that only nodes send. */
  private static final Set<String> NODE_KINDS =
      splitNames(
          "expire purge complete_delivery restore claim_key deliver_key_events maintain_key erase_labels find_receiver read_key_references acquire_permits");

  /** The string fields that address nothing. Every other one must have the prefix. */
  private static final Set<String> FREE_FIELDS =
      splitNames(
          """
          Command.token_name Command.caller_prefix StartRun.labels SendEvent.name SendEvent.reference_id
          SendEvent.earlier_reference_id SendEvent.preceding_names
          CancelRun.reason TerminateRun.reason ResendDeadLetter.name
          ResendDeadLetter.reference_id UnreadEventPolicy.discarded_names StepEntry.name WaitEntry.names
          SendEventEntry.caller_prefix
          WaitEntry.retried_step StartChildEntry.labels SendEventEntry.name PermitRequest.step_name
          DeclaredChanges.change_ids
          FailTask.crashed_build_id BuildRecord.build_id BuildRecord.change_ids GetReply.reference_id
          FindKeyRoutes.reference_ids ListRuns.labels ListRuns.waiting_for ListRuns.failure_type
          ListRuns.retrying_step ListRuns.needs_version_call""");

  /** A node replaces these, or requires the node right for them. */
  private static final Set<String> NODE_FIELDS =
      splitNames(
          "StartRun.parent_run_id ListRuns.prefix ListDeadLetters.prefix ChangeFilter.prefix");

  /** Values and outcomes within one run, and the entries of maps. */
  private static final Set<String> FREE_MESSAGES =
      splitNames(
          "Payload Failure MailboxEvent PriorState ScopeRecord CompletedSteps LabelChanges NamedNumber RestoredRun VersionsEntry");

  @Test
  void everyNameInACommandNeedsThePrefix() {
    checkRequests(
        Command.newBuilder().setRunId("eu/1").build(),
        (prefix, command) -> Confinement.checkCommand(prefix, (Command) command) == null);
  }

  @Test
  void everyNameInAQueryNeedsThePrefix() {
    checkRequests(
        Query.newBuilder().setRunId("eu/1").build(),
        (prefix, query) -> Confinement.checkQuery(prefix, (Query) query) == null);
  }

  @Test
  void theCallerCannotChooseThePrefixOfAFilter() {
    var runs = ListRuns.newBuilder().setPrefix("us/");
    var letters = ListDeadLetters.newBuilder().setPrefix("us/");
    Query.Builder changes = Query.newBuilder();
    changes.getReadChangesBuilder().getRangeBuilder().getFilterBuilder().setPrefix("us/");

    // A node of 0.3.0 refuses the search_ kinds, and would ignore the field in the others.
    assertThat(
            List.of(
                restrictQuery(Query.newBuilder().setListRuns(runs)),
                restrictQuery(Query.newBuilder().setSearchRuns(runs))))
        .allMatch(query -> query.getSearchRuns().getPrefix().equals(PREFIX));
    assertThat(
            List.of(
                restrictQuery(Query.newBuilder().setListDeadLetters(letters)),
                restrictQuery(Query.newBuilder().setSearchDeadLetters(letters))))
        .allMatch(query -> query.getSearchDeadLetters().getPrefix().equals(PREFIX));
    assertThat(restrictQuery(changes).getReadChanges().getRange().getFilter().getPrefix())
        .isEqualTo(PREFIX);
  }

  @Test
  void theRecordOfAKeyIsMatchedByItsKey() {
    assertThat(Confinement.checkQuery("m", Keys.createDescribe("us/1"))).isNotNull();
    assertThat(Confinement.checkQuery("m", Keys.createDescribe("m1"))).isNull();
  }

  private static Query restrictQuery(Query.Builder query) {
    return Confinement.restrictQuery(PREFIX, query.build());
  }

  private static void checkRequests(Message empty, BiPredicate<String, Message> isAllowed) {
    Descriptor type = empty.getDescriptorForType();
    for (FieldDescriptor kind : type.getRealOneofs().getFirst().getFields()) {
      Message request = setField(empty, List.of(kind), "");
      assertThat(isAllowed.test("", request)).isTrue();
      assertThat(isAllowed.test(PREFIX, request))
          .as(kind.getName())
          .isEqualTo(!NODE_KINDS.contains(kind.getName()));
      if (NODE_KINDS.contains(kind.getName())) {
        continue;
      }
      List<List<FieldDescriptor>> paths = listNamePaths(List.of(kind));
      if (!(request instanceof Query query
          && (Queries.isListing(query) || query.hasReadChanges()))) {
        paths.add(List.of(type.findFieldByName("run_id")));
      }
      for (List<FieldDescriptor> path : paths) {
        assertThat(isAllowed.test(PREFIX, setField(request, path, "eu/x"))).as("%s", path).isTrue();
        assertThat(isAllowed.test(PREFIX, setField(request, path, "us/x")))
            .as("%s must be checked by Confinement, or listed in FREE_FIELDS", path)
            .isFalse();
      }
    }
  }

  /** Lists the string fields from the end of {@code path} on that no constant exempts. */
  private static List<List<FieldDescriptor>> listNamePaths(List<FieldDescriptor> path) {
    FieldDescriptor field = path.getLast();
    String name = field.getContainingType().getName() + "." + field.getName();
    List<List<FieldDescriptor>> paths = new ArrayList<>();
    if (field.getType() == FieldDescriptor.Type.STRING) {
      if (!FREE_FIELDS.contains(name) && !NODE_FIELDS.contains(name)) {
        paths.add(path);
      }
    } else if (field.getType() == FieldDescriptor.Type.MESSAGE
        && path.indexOf(field) == path.size() - 1
        && !FREE_MESSAGES.contains(field.getMessageType().getName())) {
      for (FieldDescriptor child : field.getMessageType().getFields()) {
        paths.addAll(listNamePaths(Stream.concat(path.stream(), Stream.of(child)).toList()));
      }
    }
    return paths;
  }

  /** Creates the messages along {@code path} with allowed names, and sets its last string field. */
  private static Message setField(Message message, List<FieldDescriptor> path, String text) {
    if (path.isEmpty()) {
      return message;
    }
    FieldDescriptor field = path.getFirst();
    Message.Builder builder = message.toBuilder();
    Object value = text;
    if (field.getType() == FieldDescriptor.Type.MESSAGE) {
      Message.Builder child = builder.newBuilderForField(field);
      for (FieldDescriptor childField : field.getMessageType().getFields()) {
        if (childField.getType() == FieldDescriptor.Type.STRING && !childField.isRepeated()) {
          child.setField(childField, "eu/x");
        }
      }
      if (child instanceof MarkerEntry.Builder marker) {
        marker.setKind(MarkerKind.MARKER_KIND_CANCEL_CHILD);
      }
      value = setField(child.build(), path.subList(1, path.size()), text);
    }
    return (field.isRepeated()
            ? builder.addRepeatedField(field, value)
            : builder.setField(field, value))
        .build();
  }

  private static Set<String> splitNames(String names) {
    return Set.of(names.strip().split("\\s+"));
  }
}
