openapi: 3.1.0
info:
  title: Mailrun HTTP API
  version: "1"
  description: >-
    Every node serves every run. IDs and names are 1 to 512 bytes of UTF-8, percent-encoded in
    paths. Times are milliseconds since the epoch. A payload field holds JSON as it was written;
    for any other payload it is null, and the fields ending in Base64 and ContentType are added.
    On a node with credentials, an operation needs a token with the right in its x-right.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7420
security: [{bearer: []}, {}]
paths:
  /v1/runs:
    get:
      operationId: listRuns
      summary: List runs, in no particular order
      x-right: read
      parameters:
        - $ref: "#/components/parameters/statusFilter"
        - $ref: "#/components/parameters/workflowFilter"
        - $ref: "#/components/parameters/labelFilter"
        - $ref: "#/components/parameters/waitingForFilter"
        - $ref: "#/components/parameters/overdueFilter"
        - $ref: "#/components/parameters/failureTypeFilter"
        - $ref: "#/components/parameters/retryingStepFilter"
        - $ref: "#/components/parameters/lacksVersionFilter"
        - $ref: "#/components/parameters/needsVersionCallFilter"
        - name: shard
          in: query
          description: INDEX/COUNT, from 0. Lists one of COUNT disjoint parts, which can be read at the same time.
          schema: {type: string}
        - $ref: "#/components/parameters/startedAfterFilter"
        - $ref: "#/components/parameters/startedBeforeFilter"
        - $ref: "#/components/parameters/closedAfterFilter"
        - $ref: "#/components/parameters/closedBeforeFilter"
        - $ref: "#/components/parameters/pageSize"
        - $ref: "#/components/parameters/pageToken"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RunPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-count:
    get:
      operationId: countRuns
      summary: Count the runs that a list would have
      x-right: read
      parameters:
        - $ref: "#/components/parameters/statusFilter"
        - $ref: "#/components/parameters/workflowFilter"
        - $ref: "#/components/parameters/labelFilter"
        - $ref: "#/components/parameters/waitingForFilter"
        - $ref: "#/components/parameters/overdueFilter"
        - $ref: "#/components/parameters/failureTypeFilter"
        - $ref: "#/components/parameters/retryingStepFilter"
        - $ref: "#/components/parameters/lacksVersionFilter"
        - $ref: "#/components/parameters/needsVersionCallFilter"
        - $ref: "#/components/parameters/startedAfterFilter"
        - $ref: "#/components/parameters/startedBeforeFilter"
        - $ref: "#/components/parameters/closedAfterFilter"
        - $ref: "#/components/parameters/closedBeforeFilter"
      responses:
        "200":
          description: The number of matching runs.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RunCount"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/changes:
    get:
      operationId: readChanges
      summary: Read the next page of the change feed
      x-right: read
      parameters:
        - name: cursor
          in: query
          description: From the previous page of the same shard. The default is the oldest change.
          schema: {type: string}
        - name: types
          in: query
          description: A list with commas of started, closed, parked, dead_letter and operation.
          schema: {type: string}
        - name: shard
          in: query
          description: INDEX/COUNT selects one part of the run IDs. INDEX counts from 0.
          schema: {type: string, default: 0/1}
        - name: waitMs
          in: query
          description: Waits up to this long for a first change.
          schema: {type: integer, minimum: 0, maximum: 300000}
      responses:
        "200":
          description: The changes after the cursor, each run's in their order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangePage"}
        "410":
          description: "`cursor_expired`: changes after the cursor may be missing."
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/workflows:
    get:
      operationId: countRunsByWorkflow
      summary: Count the runs that a list would have, by workflow and status
      x-right: read
      parameters:
        - $ref: "#/components/parameters/statusFilter"
        - $ref: "#/components/parameters/workflowFilter"
        - $ref: "#/components/parameters/labelFilter"
        - $ref: "#/components/parameters/waitingForFilter"
        - $ref: "#/components/parameters/overdueFilter"
        - $ref: "#/components/parameters/failureTypeFilter"
        - $ref: "#/components/parameters/retryingStepFilter"
        - $ref: "#/components/parameters/lacksVersionFilter"
        - $ref: "#/components/parameters/needsVersionCallFilter"
        - $ref: "#/components/parameters/startedAfterFilter"
        - $ref: "#/components/parameters/startedBeforeFilter"
        - $ref: "#/components/parameters/closedAfterFilter"
        - $ref: "#/components/parameters/closedBeforeFilter"
      responses:
        "200":
          description: The workflows that have a matching run.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WorkflowCounts"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}:
    put:
      operationId: startRun
      summary: Start a run
      x-right: send
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Start"}
      responses:
        "201":
          description: The run was started.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "200":
          description: A run with this ID exists.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: describeRun
      summary: Read a run
      x-right: read
      parameters:
        - $ref: "#/components/parameters/runId"
        - name: waitMs
          in: query
          description: Waits up to this long, at most 300000, for the run to close.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: The run.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Run"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/events/{name}:
    post:
      operationId: sendEvent
      summary: Send an event
      x-right: send
      security: [{bearer: []}, {urlToken: []}, {}]
      parameters:
        - $ref: "#/components/parameters/runId"
        - name: name
          in: path
          required: true
          description: The event name.
          schema: {type: string}
        - name: Idempotency-Key
          in: header
          description: The reference ID in UTF-8. Without any source, the node generates one.
          schema: {type: string}
        - name: referenceId
          in: query
          description: The reference ID.
          schema: {type: string}
        - name: referenceHeader
          in: query
          description: The header that holds the reference ID.
          schema: {type: string}
        - name: referencePointer
          in: query
          description: The JSON pointer to the reference ID in the body.
          schema: {type: string}
        - name: startWorkflow
          in: query
          description: Starts the run with this workflow if it does not exist.
          schema: {type: string}
        - $ref: "#/components/parameters/eventHeader"
        - name: replyWaitMs
          in: query
          description: Adds replyState and reply to the answer, and waits up to this long, at most 300,000, for them.
          schema: {type: integer, minimum: 0}
      requestBody:
        description: Up to 1 MiB, stored byte for byte with its content type.
        content: {"*/*": {}}
      responses:
        "202":
          description: The event is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Accepted"}
        "200":
          description: The reference ID was seen before, and nothing was added.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Duplicate"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keys/{key}/events/{name}:
    post:
      operationId: sendEventToKey
      summary: Send an event to the holder or the subscribers of a key
      x-right: send
      security: [{bearer: []}, {urlToken: []}, {}]
      parameters:
        - $ref: "#/components/parameters/key"
        - name: name
          in: path
          required: true
          description: The event name.
          schema: {type: string}
        - name: Idempotency-Key
          in: header
          description: The reference ID in UTF-8. Without any source, the node generates one.
          schema: {type: string}
        - name: referenceId
          in: query
          description: The reference ID.
          schema: {type: string}
        - name: referenceHeader
          in: query
          description: The header that holds the reference ID.
          schema: {type: string}
        - name: referencePointer
          in: query
          description: The JSON pointer to the reference ID in the body.
          schema: {type: string}
        - name: buffer
          in: query
          description: Queues the event if the key has neither a holder nor a subscriber.
          schema: {type: boolean}
        - $ref: "#/components/parameters/eventHeader"
        - name: replyWaitMs
          in: query
          description: Adds replyState and reply to the answer, and waits up to this long, at most 300,000, for them.
          schema: {type: integer, minimum: 0}
      requestBody:
        description: Up to 1 MiB, stored byte for byte with its content type.
        content: {"*/*": {}}
      responses:
        "202":
          description: The event is durable, in the holder's mailbox or at the key.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Accepted"}
        "200":
          description: The reference ID was seen before, and nothing was added.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Duplicate"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keys/{key}:
    get:
      operationId: describeKey
      summary: Read a key
      x-right: read
      parameters:
        - $ref: "#/components/parameters/key"
      responses:
        "200":
          description: The key has a holder, a subscriber or a queued event.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Key"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    post:
      operationId: sendBatch
      summary: Send up to 1,000 events, in 4 MiB
      description: >-
        A batch is not atomic. Its events for one run or key are accepted in their order. An error
        other than internal_error in place of the results means that no event was sent.
      x-right: send
      security: [{bearer: []}, {urlToken: []}, {}]
      parameters:
        - name: buffer
          in: query
          description: Queues the events for keys that have no holder or subscriber.
          schema: {type: boolean}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Batch"}
      responses:
        "200":
          description: A result for each event, in order. Retry-After is present if one has status 429 or 503.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResults"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/webhooks/{webhook}:
    post:
      operationId: receiveWebhook
      summary: Send an event, or an array of events, that is authenticated by its HMAC signature
      description: >-
        A 2xx means that every event is durable, or ignored by the webhook's configuration. If an
        element of an array is neither, the answer is the problem partial_failure with results. The
        other elements may be stored, and it is safe to repeat the request.
      security: []
      parameters:
        - name: webhook
          in: path
          required: true
          description: A name from the node's webhooks file.
          schema: {type: string}
        - name: webhook-id
          in: header
          description: With signature-format standard, the message ID, which is the default reference ID.
          schema: {type: string}
        - name: webhook-timestamp
          in: header
          description: With signature-format standard, the seconds since the epoch, within 5 minutes of the server's time.
          schema: {type: integer}
        - name: webhook-signature
          in: header
          description: With signature-format standard, signatures of the form "v1,BASE64", separated by spaces.
          schema: {type: string}
      requestBody:
        description: >-
          A JSON document of up to 1 MiB, stored byte for byte with its content type. With
          events-pointer, up to 1,000 events in 4 MiB.
        content: {"*/*": {}}
      responses:
        "202":
          description: The event is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Accepted"}
        "200":
          description: The event is a duplicate or is ignored, or every element of an array is durable or ignored.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Duplicate"
                  - $ref: "#/components/schemas/Ignored"
                  - $ref: "#/components/schemas/BatchResults"
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/events:
    get:
      operationId: listEvents
      summary: List a run's events in mailbox order
      x-right: read
      parameters:
        - $ref: "#/components/parameters/runId"
        - $ref: "#/components/parameters/pageSize"
        - $ref: "#/components/parameters/pageToken"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/EventPage"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/events/{sequence}/payload:
    get:
      operationId: readPayload
      summary: Read the payload of an event
      x-right: read
      parameters:
        - $ref: "#/components/parameters/runId"
        - $ref: "#/components/parameters/sequence"
      responses:
        "200":
          description: The bytes that were sent, with their content type.
          content: {"*/*": {}}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Gone"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/events/{sequence}/reply:
    get:
      operationId: readReply
      summary: Read the handler's reply to an event
      x-right: read
      parameters:
        - $ref: "#/components/parameters/runId"
        - $ref: "#/components/parameters/sequence"
        - name: waitMs
          in: query
          description: Waits up to this long, at most 300,000, while the reply is pending.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: The state of the reply.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Reply"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/history:
    get:
      operationId: readHistory
      summary: Read a run's history
      x-right: read
      parameters:
        - $ref: "#/components/parameters/runId"
        - name: payloads
          in: query
          description: Includes event payloads and step results.
          schema: {type: boolean}
        - name: reset
          in: query
          description: Reads the entries that the reset with this number has discarded.
          schema: {type: integer}
        - name: export
          in: query
          description: Includes the encoded form that the test kit replays.
          schema: {type: boolean}
        - $ref: "#/components/parameters/pageSize"
        - $ref: "#/components/parameters/pageToken"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HistoryPage"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/cancel:
    post:
      operationId: cancelRun
      summary: Close a run's mailbox and let its handler compensate
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Reason"}
      responses:
        "202":
          description: The cancellation is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/terminate:
    post:
      operationId: terminateRun
      summary: Close a run without running its handler
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Reason"}
      responses:
        "202":
          description: The run is closed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/timeouts/hold:
    post:
      operationId: holdRunTimeouts
      summary: Keep a run's waits for events and children open after their deadlines
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Instance"}
      responses:
        "200":
          description: The outcome is held, or unchanged if the run was already held.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/timeouts/release:
    post:
      operationId: releaseRunTimeouts
      summary: End the hold of a run
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Instance"}
      responses:
        "200":
          description: The outcome is released, or unchanged if the run was not held. An overdue wait has timed out, unless the cluster is held.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/resume:
    post:
      operationId: resumeRun
      summary: Retry a parked run, or a step that is in its backoff
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                chosenVersion: {type: string, description: "CHANGE:VERSION. A parked run records this version when it next reaches the change."}
                instanceId: {type: string, description: A precondition.}
      responses:
        "202":
          description: The outcome is resumed, or unchanged if the run was neither parked nor in a backoff.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/reset:
    post:
      operationId: resetRun
      summary: Take a failed or parked run back to an earlier position of its history
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Reset"}
      responses:
        "202":
          description: The outcome is reset, or resettable for a dry run.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{runId}/data:
    delete:
      operationId: eraseRun
      summary: Erase the input, payloads, history, result, messages and labels of a closed run
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/runId"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Erase"}
      responses:
        "200":
          description: The outcome is erased, or erasable for a dry run.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-batches/erase:
    post:
      operationId: eraseRuns
      summary: Erase the data of up to 1,000 runs
      x-right: admin
      requestBody: {$ref: "#/components/requestBodies/RunBatch"}
      responses:
        "200": {$ref: "#/components/responses/RunBatchResults"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-batches/reset:
    post:
      operationId: resetRuns
      summary: Reset up to 1,000 runs
      x-right: operate
      requestBody: {$ref: "#/components/requestBodies/RunBatch"}
      responses:
        "200": {$ref: "#/components/responses/RunBatchResults"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-batches/cancel:
    post:
      operationId: cancelRuns
      summary: Cancel up to 1,000 runs
      x-right: operate
      requestBody: {$ref: "#/components/requestBodies/RunBatch"}
      responses:
        "200": {$ref: "#/components/responses/RunBatchResults"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-batches/terminate:
    post:
      operationId: terminateRuns
      summary: Terminate up to 1,000 runs
      x-right: operate
      requestBody: {$ref: "#/components/requestBodies/RunBatch"}
      responses:
        "200": {$ref: "#/components/responses/RunBatchResults"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-batches/resume:
    post:
      operationId: resumeRuns
      summary: Resume up to 1,000 runs
      x-right: operate
      requestBody: {$ref: "#/components/requestBodies/RunBatch"}
      responses:
        "200": {$ref: "#/components/responses/RunBatchResults"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-batches/timeouts/hold:
    post:
      operationId: holdTimeoutsOfRuns
      summary: Hold the timeouts of up to 1,000 runs
      x-right: operate
      requestBody: {$ref: "#/components/requestBodies/RunBatch"}
      responses:
        "200": {$ref: "#/components/responses/RunBatchResults"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/run-batches/timeouts/release:
    post:
      operationId: releaseTimeoutsOfRuns
      summary: Release the holds of up to 1,000 runs
      x-right: operate
      requestBody: {$ref: "#/components/requestBodies/RunBatch"}
      responses:
        "200": {$ref: "#/components/responses/RunBatchResults"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/dead-letters:
    get:
      operationId: listDeadLetters
      summary: List unacknowledged dead letters
      x-right: read
      parameters:
        - $ref: "#/components/parameters/pageSize"
        - $ref: "#/components/parameters/pageToken"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DeadLetterPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/dead-letters/{runId}/{sequence}/acknowledge:
    post:
      operationId: acknowledgeDeadLetter
      summary: Acknowledge a dead letter
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
        - $ref: "#/components/parameters/sequence"
      responses:
        "200":
          description: It is acknowledged.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/dead-letters/{runId}/{sequence}/resend:
    post:
      operationId: resendDeadLetter
      summary: Move a dead letter to a run
      x-right: operate
      parameters:
        - $ref: "#/components/parameters/runId"
        - $ref: "#/components/parameters/sequence"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Resend"}
      responses:
        "202":
          description: The event is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Accepted"}
        "200":
          description: The run has this dead letter from an earlier re-send.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Duplicate"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: describeCluster
      summary: Read the nodes and partitions
      x-right: read
      responses:
        "200":
          description: The status of the cluster.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/init:
    post:
      operationId: initializeCluster
      summary: Form a cluster from the waiting empty nodes
      x-right: admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Init"}
      responses:
        "200":
          description: The status of the cluster.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/settings:
    post:
      operationId: changeClusterSettings
      summary: Change the given settings
      x-right: admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ClusterSettings"}
      responses:
        "200":
          description: Every partition has applied the change.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/placement:
    post:
      operationId: changePlacement
      summary: Change the replication factor or the leader regions
      x-right: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                replicationFactor: {type: integer, enum: [3, 5]}
                leaderRegions:
                  type: array
                  description: The best first. An empty array lets all regions lead.
                  maxItems: 16
                  items: {type: string}
      responses:
        "200":
          description: The change is stored. Replicas and leaders move until the cluster has settled.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/timeouts/hold:
    post:
      operationId: holdClusterTimeouts
      summary: Keep all waits for events and children open after their deadlines
      x-right: admin
      responses:
        "200":
          description: Every partition has applied the change.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/timeouts/release:
    post:
      operationId: releaseClusterTimeouts
      summary: End the hold of the cluster, but not those of single runs
      x-right: admin
      responses:
        "200":
          description: Every partition has applied the change.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/correct-time:
    post:
      operationId: correctClusterTime
      summary: Set cluster time to that of a majority of the nodes' wall clocks
      x-right: admin
      responses:
        "200":
          description: Every partition has applied the change.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/confirm-disks:
    post:
      operationId: confirmDisks
      summary: Confirm that no volume or machine of the running nodes was restored
      x-right: admin
      responses:
        "200":
          description: Every node that answered counts its unconfirmed disk as current.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/versions/{changeId}:
    put:
      operationId: chooseRestoredVersion
      summary: Choose the version of a change for restored runs
      x-right: admin
      parameters:
        - {name: changeId, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: {type: integer, minimum: 0}
      responses:
        "200":
          description: Every partition has applied the change.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/versions:
    delete:
      operationId: endRestoredState
      summary: Let restored runs select versions like any other run
      x-right: admin
      responses:
        "200":
          description: Every partition has applied the change.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/nodes/{node}/drain:
    post:
      operationId: drainNode
      summary: Move all replicas off a node
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/node"
      responses:
        "200":
          description: The status of the cluster.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/nodes/{node}/activate:
    post:
      operationId: activateNode
      summary: Let a drained node hold replicas again
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/node"
      responses:
        "200":
          description: The status of the cluster.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/nodes/{node}/remove:
    post:
      operationId: removeNode
      summary: Drain a node and remove it
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/node"
      responses:
        "200":
          description: The status of the cluster.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": {$ref: "#/components/responses/Problem"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/partitions/{id}/recover:
    post:
      operationId: recoverPartition
      summary: Rebuild a partition that has lost its majority
      x-right: admin
      parameters:
        - name: id
          in: path
          required: true
          description: The partition; 0 is the controller group.
          schema: {type: integer, minimum: 0}
        - name: acceptDataLoss
          in: query
          description: Without it, the answer only reports what may be lost.
          schema: {type: boolean}
        - name: lost
          in: query
          description: For partition 0, the comma-separated names or IDs of all nodes that are gone for good.
          schema: {type: string}
      responses:
        "200":
          description: What may be, or may have been, lost.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Recovery"}
        "400": {$ref: "#/components/responses/Problem"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups/{backupId}:
    put:
      operationId: openBackupSession
      summary: Block deliveries to this node for a backup
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
      responses:
        "200":
          description: The slots that this node leads.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BackupSession"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: closeBackupSession
      summary: Release this node's snapshot
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
      responses:
        "200":
          description: The session is closed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups/{backupId}/snapshot:
    post:
      operationId: takeBackupSnapshot
      summary: Take this node's snapshot, once all sessions are open
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
      responses:
        "200":
          description: The snapshot is taken.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BackupSession"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups/{backupId}/confirm:
    post:
      operationId: confirmBackupSnapshot
      summary: Confirm leadership and unblock deliveries, once all snapshots are taken
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
      responses:
        "200":
          description: The snapshot is valid.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BackupSession"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups/{backupId}/chunks/{index}:
    post:
      operationId: readBackupChunk
      summary: Read the next chunk of this node's snapshot
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
        - {name: index, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: A mailrun.v1.BackupChunk, which is empty after the last row.
          content: {"application/x-protobuf": {}}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/{backupId}/slots/{slot}/{action}:
    post:
      operationId: changeRestorePhase
      summary: Check, begin, finish or abort the restore of one partition
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
        - {name: slot, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 16383}}
        - name: action
          in: path
          required: true
          schema: {type: string, enum: [check, begin, finish, abort]}
        - {name: backupTime, in: query, schema: {type: integer}}
        - {name: stateMachineVersion, in: query, schema: {type: integer}}
      requestBody:
        description: With finish, the mailrun.v1.SourceBuilds of the backup.
        content: {"application/x-protobuf": {}}
      responses:
        "200":
          description: The first slot after the partition.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RestoreStep"}
        "400":
          description: The request is malformed, or the cluster cannot take this backup.
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/{backupId}/chunks:
    post:
      operationId: loadBackupChunk
      summary: Load a chunk, once the restore of all partitions has begun
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
      requestBody:
        content: {"application/x-protobuf": {}}
      responses:
        "200":
          description: All rows are durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "400":
          description: The request is malformed, or the cluster cannot take this backup.
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stored-backups:
    get:
      operationId: listStoredBackups
      summary: List the backups in this node's backup-location that can be restored
      x-right: admin
      responses:
        "200":
          description: By cluster, from the oldest to the newest.
          content:
            application/json:
              schema:
                type: object
                required: [backups]
                properties:
                  backups: {type: array, items: {$ref: "#/components/schemas/StoredBackup"}}
                  damagedBackups:
                    description: Those that need an object which was found missing or corrupt. A request for one names the object, unless it is intact by then.
                    type: array
                    items: {$ref: "#/components/schemas/StoredBackup"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stored-backups/{backupId}:
    get:
      operationId: describeStoredBackup
      summary: Read what a restore of a stored backup needs
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
        - $ref: "#/components/parameters/attemptId"
      responses:
        "200":
          description: The backup, with all its fields.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StoredBackup"}
        "404":
          description: No such backup can be restored.
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stored-backups/{backupId}/ranges/{index}:
    post:
      operationId: loadStoredRange
      summary: Start or poll this node's load of one range, once the restore of all partitions has begun
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/backupId"
        - {name: index, in: path, required: true, description: Below rangeCount., schema: {type: integer}}
        - $ref: "#/components/parameters/attemptId"
        - {name: verifyOnly, in: query, description: Reads the range and loads nothing., schema: {type: boolean}}
      responses:
        "200":
          description: Repeat the request until done is true. A request after that starts again.
          content:
            application/json:
              schema:
                type: object
                required: [done, runCount]
                properties:
                  done: {type: boolean}
                  runCount: {type: integer}
        "400":
          description: The index is out of range, or the restore has not begun.
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        "409":
          description: With backup_damaged, the detail names a missing or corrupt object.
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /health/ready:
    get:
      operationId: checkReadiness
      summary: Check that the node has joined and caught up
      security: []
      responses:
        "200":
          description: It is ready.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Health"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /health/live:
    get:
      operationId: checkLiveness
      summary: Check that the process answers
      security: []
      responses:
        "200":
          description: It is running.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Health"}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: readMetrics
      summary: Read this node's Prometheus metrics
      x-right: metrics
      responses:
        "200":
          description: The text exposition format.
          content: {"text/plain": {}}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      operationId: readConsole
      summary: Read the page of the web console
      security: []
      responses:
        "200":
          description: The page, which holds no data.
          content: {"text/html": {}}
        default: {$ref: "#/components/responses/Problem"}
  /console/{file}:
    get:
      operationId: readConsoleFile
      summary: Read a script, style sheet or image of the web console
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file.
          content: {"*/*": {}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: readOpenApi
      summary: Read this document
      security: []
      responses:
        "200":
          description: This document.
          content: {"application/yaml": {}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    urlToken: {type: apiKey, in: query, name: token, description: Only for send-only tokens.}
  parameters:
    eventHeader:
      name: header
      in: query
      description: A header of the event, as name:value. The request's traceparent and tracestate are added.
      schema: {type: array, maxItems: 16, items: {type: string}}
    statusFilter:
      name: status
      in: query
      description: Only runs with one of these statuses, separated by commas.
      explode: false
      schema: {type: array, items: {$ref: "#/components/schemas/RunStatus"}}
    workflowFilter:
      name: workflow
      in: query
      description: Only runs of this workflow.
      schema: {type: string}
    labelFilter:
      name: label
      in: query
      description: Only runs with all of these labels, each as name:value. It may be repeated.
      schema: {type: array, maxItems: 16, items: {type: string}}
    waitingForFilter:
      name: waitingFor
      in: query
      description: Only runs whose open wait has this event name.
      schema: {type: string}
    overdueFilter:
      name: overdue
      in: query
      description: Only runs whose wait for an event or a child is open after its deadline.
      schema: {type: boolean}
    failureTypeFilter:
      name: failureType
      in: query
      description: Only runs that show a failure of this type.
      schema: {type: string}
    lacksVersionFilter:
      name: lacksVersion
      in: query
      description: CHANGE:VERSION. Only open runs that have not recorded that version or a later one.
      schema: {type: string}
    needsVersionCallFilter:
      name: needsVersionCall
      in: query
      description: Only open runs that would park on code without a call for this change.
      schema: {type: string}
    retryingStepFilter:
      name: retryingStep
      in: query
      description: Only runs in which this step has failed and has another attempt.
      schema: {type: string}
    startedAfterFilter:
      name: startedAfter
      in: query
      description: Only runs that started after this time.
      schema: {type: integer, minimum: 0}
    startedBeforeFilter:
      name: startedBefore
      in: query
      description: Only runs that started before this time.
      schema: {type: integer, minimum: 0}
    closedAfterFilter:
      name: closedAfter
      in: query
      description: Only runs that closed after this time.
      schema: {type: integer, minimum: 0}
    closedBeforeFilter:
      name: closedBefore
      in: query
      description: Only runs that closed before this time.
      schema: {type: integer, minimum: 0}
    attemptId:
      name: attemptId
      in: query
      description: Identifies one restore or verification. The node reuses only what it has read for the same one.
      schema: {type: string}
    backupId:
      name: backupId
      in: path
      required: true
      description: The backup, as named by "mailrun backup" or "mailrun backups".
      schema: {type: string}
    runId:
      name: runId
      in: path
      required: true
      description: The run.
      schema: {type: string}
    key:
      name: key
      in: path
      required: true
      description: The key.
      schema: {type: string}
    sequence:
      name: sequence
      in: path
      required: true
      description: The event's position in the mailbox.
      schema: {type: integer, minimum: 1}
    node:
      name: node
      in: path
      required: true
      description: The name or the ID of the node.
      schema: {type: string}
    pageSize:
      name: pageSize
      in: query
      description: The most items; a value above 1000 counts as 1000.
      schema: {type: integer, minimum: 1}
    pageToken:
      name: pageToken
      in: query
      description: The nextPageToken of the previous page. A list ends when that is null.
      schema: {type: string}
  requestBodies:
    RunBatch:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [runs]
            properties:
              runs:
                description: Each has a runId, and the fields of the request for one run.
                type: array
                minItems: 1
                maxItems: 1000
                items: {type: object, required: [runId], properties: {runId: {type: string}}}
  responses:
    RunBatchResults:
      description: The answer for each run in the order of the request, with its HTTP status.
      content:
        application/json:
          schema:
            type: object
            required: [results]
            properties:
              results:
                type: array
                items:
                  type: object
                  required: [status]
                  properties:
                    status: {type: integer}
                    outcome: {type: string}
                    position: {type: integer}
                    title: {type: string}
                    code: {type: string}
                    detail: {type: string}
    NotFound:
      description: The run, key, event, webhook, node or partition does not exist.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Conflict:
      description: The state of the run or the cluster forbids the request.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Gone:
      description: The payload has passed its retention.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    TooLarge:
      description: The payload exceeds 1 MiB or the run's quota.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Retry:
      description: Repeat the request. With outcome_unknown it may already have taken effect.
      headers:
        Retry-After:
          schema: {type: integer}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Problem:
      description: Any other error.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    RunStatus: {type: string, enum: [running, parked, cancelling, completed, failed, cancelled]}
    Problem:
      type: object
      description: Every code but outcome_unknown, internal_error and partial_failure means that nothing changed.
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code: {type: string}
        detail: {type: string}
        referenceId: {type: string}
        runId: {type: string, description: The holder of a key that has refused the event.}
        results:
          type: array
          description: With partial_failure, the answer for each element of a webhook's array.
          items: {$ref: "#/components/schemas/BatchResult"}
    Start:
      type: object
      required: [workflow]
      properties:
        workflow: {type: string}
        input: {description: "Any JSON value, stored as written."}
        headers: {$ref: "#/components/schemas/Headers"}
        labels: {$ref: "#/components/schemas/Labels"}
    Reason:
      type: object
      properties:
        reason: {type: string}
        instanceId: {type: string, description: A precondition.}
    Instance:
      type: object
      properties:
        instanceId: {type: string, description: A precondition.}
    Resend:
      type: object
      required: [runId]
      properties:
        runId: {type: string}
        name: {type: string}
        referenceId: {type: string, description: The end of the new reference ID.}
        startWorkflow: {type: string}
        force: {type: boolean, description: Required unless the cause is unread.}
        forceDuplicate: {type: boolean, description: Stores the event beside an equal one that 0.1.0 may have re-sent.}
    Init:
      type: object
      properties:
        nodeCount: {type: integer, minimum: 0}
        replicationFactor: {type: integer, enum: [3, 5]}
        partitionCount: {type: integer, minimum: 0}
        forRestore: {type: boolean, description: Serve no run until a backup is restored.}
    Outcome:
      type: object
      required: [outcome]
      properties:
        outcome:
          type: string
          enum: [started, already_exists, cancel_requested, terminated, resumed, unchanged, acknowledged,
            closed, loaded, held, released, reset, resettable, erased, erasable]
        position: {type: integer, description: The first history position that a reset discards.}
        detail: {type: string, description: Why a resume gives the failed step no new attempts.}
        conflict: {type: boolean, description: The workflow or input differs from the first start.}
        conflictUnknown: {const: true, description: An erasure or an early release kept too little of the first request to compare it.}
    StoredBackup:
      type: object
      required: [backupId, clusterId, windowStart, windowEnd]
      properties:
        backupId: {type: string}
        clusterId: {type: string}
        windowStart: {type: integer}
        windowEnd: {type: integer}
        stateMachineVersion: {type: integer}
        rangeCount: {type: integer}
        settings: {$ref: "#/components/schemas/ClusterSettings"}
        builds: {type: array, items: {$ref: "#/components/schemas/Build"}}
        randomSecret: {$ref: "#/components/schemas/RandomSecret"}
    RandomSecret:
      type: string
      pattern: "^[0-9a-fA-F]{32}$"
      description: >-
        The secret from which the random values of handlers derive. Only backups show it, and a
        restore sets it.
    BackupSession:
      type: object
      required: [time, slotRanges]
      properties:
        time: {type: integer}
        randomSecret: {$ref: "#/components/schemas/RandomSecret"}
        slotRanges:
          type: array
          items: {$ref: "#/components/schemas/SlotRange"}
        builds:
          description: The last builds of each workflow, once the snapshot is taken.
          type: array
          items: {$ref: "#/components/schemas/Build"}
    Build:
      type: object
      required: [workflow, buildId, deactivatedAt, versions]
      properties:
        workflow: {type: string}
        buildId: {type: string}
        deactivatedAt: {type: integer, description: 0 for a build that is active.}
        versions: {type: object, additionalProperties: {type: integer}}
    SlotRange:
      type: object
      required: [firstSlot, endSlot]
      properties:
        firstSlot: {type: integer}
        endSlot: {type: integer}
    RestoreStep:
      type: object
      required: [endSlot]
      properties:
        endSlot: {type: integer}
        finished: {type: boolean, description: The partition had already finished this restore.}
    Batch:
      type: object
      required: [events]
      properties:
        events: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/BatchEvent"}}
    BatchEvent:
      type: object
      description: It has exactly one of runId and key.
      required: [name]
      properties:
        runId: {type: string}
        key: {type: string}
        name: {type: string}
        referenceId: {type: string, description: The node generates one if it is absent.}
        payload: {description: "Any JSON value of up to 1 MiB, stored as written. The default is null."}
        headers: {$ref: "#/components/schemas/Headers"}
    BatchResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
    BatchResult:
      type: object
      description: The status of a single send, and the fields of its Accepted, Duplicate or Problem.
      required: [status]
      properties:
        status: {type: integer}
        outcome: {type: string, enum: [accepted, queued, duplicate, ignored]}
        runId: {type: string}
        sequence: {type: integer}
        subscriberCount: {type: integer}
        referenceId: {type: string}
        conflict: {type: boolean}
        conflictUnknown: {const: true}
        runStatus: {$ref: "#/components/schemas/RunStatus"}
        title: {type: string}
        code: {type: string}
        detail: {type: string}
    Accepted:
      type: object
      description: Only a send to a key is queued, and then has subscriberCount in place of sequence.
      required: [outcome]
      properties:
        outcome: {type: string, enum: [accepted, queued]}
        runId: {type: string, description: The holder of the key.}
        sequence: {type: integer}
        subscriberCount: {type: integer}
        referenceId: {type: string, description: Present if the node generated it.}
        replyState: {$ref: "#/components/schemas/ReplyState"}
        reply: {}
        replyBase64: {type: string}
        replyContentType: {type: string}
    Ignored:
      type: object
      description: A ping, or a type that the webhook's configuration ignores. Nothing was stored.
      required: [outcome]
      properties:
        outcome: {const: ignored}
    Duplicate:
      type: object
      description: If a key has queued the original and no holder has it, this lacks sequence and runStatus.
      required: [outcome, conflict]
      properties:
        outcome: {const: duplicate}
        runId: {type: string, description: The holder of the key that has the original.}
        sequence: {type: integer}
        conflict: {type: boolean, description: The name or payload differs from the original.}
        conflictUnknown: {const: true, description: An erasure or an early release kept too little of the first request to compare it.}
        runStatus: {$ref: "#/components/schemas/RunStatus"}
        replyState: {$ref: "#/components/schemas/ReplyState"}
        reply: {}
        replyBase64: {type: string}
        replyContentType: {type: string}
    ReplyState:
      type: string
      description: none means that the run closed without a reply, and expired that the reply has been removed.
      enum: [replied, pending, none, expired]
    Reply:
      type: object
      required: [replyState, reply]
      properties:
        replyState: {$ref: "#/components/schemas/ReplyState"}
        reply: {description: Null unless the state is replied and the reply is JSON.}
        replyBase64: {type: string}
        replyContentType: {type: string}
    Key:
      type: object
      required: [holder, subscriberCount, queuedCount]
      properties:
        holder: {type: [string, "null"], description: A run ID.}
        subscriberCount: {type: integer}
        queuedCount: {type: integer, description: Events that are not yet in the mailboxes of all their receivers.}
    Failure:
      type: object
      required: [type, message]
      properties:
        type: {type: string}
        message: {type: string}
        stackTrace: {type: string}
    OpenWait:
      type: object
      required: [names, deadline, openedAt, closeOnTimeout]
      properties:
        names: {type: array, items: {type: string}}
        deadline: {type: [integer, "null"]}
        postponedMs:
          type: integer
          description: Present if cluster time has caught up since the wait opened. It times out this long after its deadline.
        openedAt: {type: integer}
        closeOnTimeout: {type: boolean}
        retriedStep: {type: string, description: The step whose backoff this sleep is}
    Labels:
      type: object
      description: Values by name. A name has no colon.
      maxProperties: 16
      patternProperties: {"^[^:]+$": {type: string}}
      additionalProperties: false
    Headers:
      type: object
      description: Values by name, with up to 1 KiB in all. No conflict check compares them.
      maxProperties: 16
      patternProperties: {"^[A-Za-z0-9._-]{1,64}$": {type: string}}
      additionalProperties: false
    Change:
      type: object
      required: [type, runId, instanceId, workflow, status, labels, time]
      properties:
        type: {enum: [started, closed, parked, dead_letter, operation]}
        runId: {type: string}
        instanceId: {type: string}
        workflow: {type: string}
        status:
          type: [string, "null"]
          description: The run's status right after the change, or null for a key.
        labels: {$ref: "#/components/schemas/Labels"}
        time: {type: integer}
        action: {type: string, description: What the operator did.}
        tokenName: {type: [string, "null"], description: The name of the operator's token.}
        deadLetterCount: {type: integer, description: The number of new dead letters.}
    ChangePage:
      type: object
      required: [changes, cursor, hasMore]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        cursor: {type: string}
        hasMore: {type: boolean, description: The reader has yet to catch up.}
    RunCount:
      type: object
      required: [count]
      properties:
        count: {type: integer}
    WorkflowCounts:
      type: object
      required: [count, workflows]
      properties:
        count: {type: integer, description: "All matching runs, also those of omitted workflows."}
        workflows:
          description: The first 1,000 by name.
          type: array
          items:
            type: object
            required: [workflow, noWorker, running, parked, cancelling, completed, failed, cancelled]
            properties:
              workflow: {type: string}
              noWorker: {type: boolean, description: No worker hosts the workflow.}
              running: {type: integer}
              parked: {type: integer}
              cancelling: {type: integer}
              completed: {type: integer}
              failed: {type: integer}
              cancelled: {type: integer}
    RetryingStep:
      type: object
      description: Present from the start of a step's backoff until its next attempt is recorded.
      required: [name, nextAttemptAt]
      properties:
        name: {type: string}
        failure: {$ref: "#/components/schemas/Failure"}
        failedAt: {type: integer}
        nextAttemptAt: {type: [integer, "null"], description: Null once the backoff has ended.}
    Reset:
      type: object
      properties:
        position: {type: integer, description: The first position to discard. The default is the failed step.}
        force: {type: boolean, description: Resets the run even if an effect may repeat.}
        holdTimeouts: {type: boolean}
        newIdempotencyKeys: {type: boolean}
        chosenVersion: {type: string, description: "CHANGE:VERSION. The run records this version in place of its marker for the change."}
        instanceId: {type: string, description: A precondition.}
        closedAt: {type: integer, description: A precondition.}
        dryRun: {type: boolean, description: Checks the keys too, and changes nothing.}
    Erase:
      type: object
      properties:
        instanceId: {type: string, description: A precondition.}
        closedAt: {type: integer, description: A precondition.}
        dryRun: {type: boolean, description: Changes nothing.}
    RunSummary:
      type: object
      required: [runId, workflow, status, startedAt, closedAt]
      properties:
        runId: {type: string}
        instanceId: {type: string, description: Distinguishes the run from others with its runId.}
        workflow: {type: string}
        status: {$ref: "#/components/schemas/RunStatus"}
        startedAt: {type: integer}
        closedAt: {type: [integer, "null"]}
        labels: {$ref: "#/components/schemas/Labels"}
        noWorker: {type: boolean, description: The run is open and no worker hosts its workflow.}
        retryingStep: {$ref: "#/components/schemas/RetryingStep"}
        failure:
          description: Why the run failed, was cancelled or is parked. The texts are shortened to 500 characters, and the stack trace is omitted.
          $ref: "#/components/schemas/Failure"
    Run:
      type: object
      required:
        [runId, workflow, status, startedAt, closedAt, openWait, terminated, generation,
         historyLength, historyPurged, eventCount, unreadCount, deadLetterCount]
      properties:
        runId: {type: string}
        headers: {$ref: "#/components/schemas/Headers"}
        instanceId: {type: string, description: Distinguishes the run from others with its runId.}
        resetCount: {type: integer}
        resets:
          description: The last resets whose discarded entries are retained, oldest first.
          type: array
          items:
            type: object
            required: [number, resetAt, position, discardedCount, forced, newIdempotencyKeys, failure]
            properties:
              number: {type: integer}
              resetAt: {type: integer}
              position: {type: integer}
              discardedCount: {type: integer}
              forced: {type: boolean}
              newIdempotencyKeys: {type: boolean}
              failure: {$ref: "#/components/schemas/Failure"}
        workflow: {type: string}
        status: {$ref: "#/components/schemas/RunStatus"}
        startedAt: {type: integer}
        closedAt: {type: [integer, "null"]}
        labels: {$ref: "#/components/schemas/Labels"}
        noWorker: {type: boolean, description: The run is open and no worker hosts its workflow.}
        retryingStep: {$ref: "#/components/schemas/RetryingStep"}
        input: {}
        inputBase64: {type: string}
        inputContentType: {type: string}
        result: {}
        resultBase64: {type: string}
        resultContentType: {type: string}
        statusValue: {}
        statusValueBase64: {type: string}
        statusValueContentType: {type: string}
        loops:
          description: The latest state of up to 8 loops that are not inside a finished scope or iteration.
          type: array
          items:
            type: object
            required: [name, iterationCount, ended, recordedAt]
            properties:
              name: {type: string}
              iterationCount: {type: integer}
              ended: {type: boolean}
              recordedAt: {type: integer}
              state: {}
              stateBase64: {type: string}
              stateContentType: {type: string}
        failure: {$ref: "#/components/schemas/Failure"}
        openWait: {oneOf: [{$ref: "#/components/schemas/OpenWait"}, {type: "null"}]}
        permitRequest:
          description: Present while the next step waits for a permit of its limits, or uses one.
          type: object
          required: [step, requestedAt, limits]
          properties:
            step: {type: string}
            requestedAt: {type: integer}
            limits:
              type: array
              items:
                type: object
                required: [name]
                properties:
                  name: {type: string}
                  perSecond: {type: number, description: Of a rate limit.}
                  count: {type: integer, description: Of a concurrency limit.}
                  usedCount: {type: integer, description: "Permits that are held, or were issued in the last second. Not in listings."}
                  waitingCount: {type: integer, description: About how many runs wait. Not in listings.}
        cancelRequested: {type: boolean}
        timeoutsHeld: {type: boolean}
        clusterTimeoutsHeld: {type: boolean}
        terminated: {type: boolean}
        generation: {type: integer}
        historyLength: {type: integer}
        historyPurged: {type: boolean}
        erasedAt: {type: [integer, "null"]}
        eventCount: {type: integer}
        unreadCount: {type: integer}
        deadLetterCount: {type: integer}
        parentRunId: {type: string}
        followUpRunId: {type: string}
        keys:
          type: array
          items:
            type: object
            required: [key, subscription]
            properties:
              key: {type: string}
              subscription: {type: boolean}
    RunPage:
      type: object
      required: [runs, nextPageToken]
      properties:
        runs: {type: array, items: {$ref: "#/components/schemas/RunSummary"}}
        nextPageToken: {type: [string, "null"]}
        stateMachineVersion: {type: integer, description: "From 5, every action on a run takes the precondition instanceId."}
    Event:
      type: object
      required: [sequence, name, referenceId, acceptedAt]
      properties:
        sequence: {type: integer}
        headers: {$ref: "#/components/schemas/Headers"}
        name: {type: string}
        referenceId: {type: string}
        acceptedAt: {type: integer}
        state: {type: string, enum: [unread, read, dead_letter, forwarded, discarded]}
        cause: {type: string, enum: [unread, undecodable, unfinished]}
        decodeError: {type: string}
        completedStepCount: {type: integer}
        completedSteps: {type: array, items: {type: string}}
        resentToRunId: {type: string}
        resentSequence: {type: integer}
        key: {type: string, description: The key to which the event was sent.}
        refusedByRunId: {type: string, description: The run that refused an event of a key.}
        acknowledged: {type: boolean}
        payload: {}
        payloadBase64: {type: string}
        payloadContentType: {type: string}
    EventPage:
      type: object
      required: [events, nextPageToken]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        nextPageToken: {type: [string, "null"]}
    DeadLetter:
      type: object
      required: [runId, workflow, sequence, name, referenceId, acceptedAt]
      properties:
        runId: {type: string}
        workflow: {type: string}
        sequence: {type: integer}
        name: {type: string}
        referenceId: {type: string}
        acceptedAt: {type: integer}
        state: {type: string, enum: [unread, read, dead_letter, forwarded, discarded]}
        cause: {type: string, enum: [unread, undecodable, unfinished]}
        decodeError: {type: string}
        completedStepCount: {type: integer}
        completedSteps: {type: array, items: {type: string}}
        resentToRunId: {type: string}
        resentSequence: {type: integer}
        key: {type: string, description: The key to which the event was sent.}
        refusedByRunId: {type: string, description: The run that refused an event of a key.}
    DeadLetterPage:
      type: object
      required: [deadLetters, nextPageToken]
      properties:
        deadLetters: {type: array, items: {$ref: "#/components/schemas/DeadLetter"}}
        nextPageToken: {type: [string, "null"]}
    HistoryEntry:
      type: object
      description: The type decides which fields are present. An open entry has a null outcome.
      required: [position, type, recordedAt]
      properties:
        position: {type: integer}
        type:
          type: string
          enum: [wait, step, marker, scope, loop, close_mailbox, start_child, send_event, key]
        recordedAt: {type: [integer, "null"]}
        outcome: {type: [string, "null"]}
        names: {type: array, items: {type: string}}
        deadline: {type: [integer, "null"]}
        postponedMs: {type: integer}
        openedAt: {type: integer}
        closeOnTimeout: {type: boolean}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        name: {type: string}
        result: {}
        resultBase64: {type: string}
        resultContentType: {type: string}
        failure: {$ref: "#/components/schemas/Failure"}
        willRetry: {type: boolean}
        startPosition: {type: integer}
        iterationCount: {type: integer}
        state: {}
        stateBase64: {type: string}
        stateContentType: {type: string}
        retriedStep: {type: string}
        kind:
          type: string
          enum: [time, random, version, decode_failure, cancellation_check, step_start, reply, close_event_at, cancel_child]
        value: {type: integer}
        runId: {type: string}
        workflow: {type: string}
        parentClosePolicy: {type: string, enum: [abandon, cancel, terminate]}
        input: {}
        inputBase64: {type: string}
        inputContentType: {type: string}
        sequence: {type: integer}
        payload: {}
        payloadBase64: {type: string}
        payloadContentType: {type: string}
        operation: {type: string, enum: [claim, subscribe, release]}
        key: {type: string}
        encoded: {type: string}
    HistoryPage:
      type: object
      required:
        [runId, workflow, status, startedAt, closedAt, generation, historyPurged, entries,
         nextPageToken]
      properties:
        runId: {type: string}
        instanceId: {type: string, description: Distinguishes the run from others with its runId.}
        resetCount: {type: integer}
        workflow: {type: string}
        status: {$ref: "#/components/schemas/RunStatus"}
        startedAt: {type: integer}
        closedAt: {type: [integer, "null"]}
        labels: {$ref: "#/components/schemas/Labels"}
        generation: {type: integer}
        historyPurged: {type: boolean}
        exportVersion: {type: integer}
        encodedRun: {type: string}
        entries: {type: array, items: {$ref: "#/components/schemas/HistoryEntry"}}
        nextPageToken: {type: [string, "null"]}
    Node:
      type: object
      required:
        [id, name, zone, state, intent, httpAddress, clientAddress, peerAddress, replicaCount,
         leaderCount, slotCount, replicaLoad, leaderLoad, sizeBytes, connectionCount]
      properties:
        id: {type: integer}
        name: {type: string}
        region: {type: string}
        zone: {type: string}
        host: {type: string}
        state: {type: string, enum: [active, draining, dead]}
        reportAgeMs:
          type: integer
          description: The age of its last report to the controller. 2147483647 if the present controller has none, and 0 if the node is dead or no controller answers.
        intent: {type: string, enum: [serve, drain, remove]}
        httpAddress: {type: string}
        clientAddress: {type: string}
        peerAddress: {type: string}
        replicaCount: {type: integer}
        leaderCount: {type: integer}
        fitness:
          description: Whether the node should lead. In the last four states it gives up its leaderships.
          enum: [unknown, fit, recovering, catching_up, slow, disk_full, no_workers, no_clients]
        capacityPercent: {type: integer, description: "How much the node should lead, from 0 to 100. Absent if it has not reported one."}
        disk:
          description: Why the node has replicas without a leader that count toward no majority.
          enum: [ok, verifying, unconfirmed, copied, lost]
        diskDetail: {type: string, description: "The cause and the remedy, unless `disk` is `ok`."}
        slotCount: {type: integer}
        replicaLoad: {type: integer}
        leaderLoad: {type: integer}
        sizeBytes: {type: integer}
        connectionCount: {type: integer}
    Partition:
      type: object
      required:
        [id, firstSlot, endSlot, health, leaderNodeId, replicaNodeIds, inSyncNodeIds, load,
         sizeBytes]
      properties:
        id: {type: integer}
        firstSlot: {type: integer}
        endSlot: {type: integer}
        health: {type: string, enum: [unknown, healthy, degraded, unavailable]}
        leaderNodeId: {type: integer}
        replicaNodeIds: {type: array, items: {type: integer}}
        inSyncNodeIds: {type: array, items: {type: integer}}
        load: {type: integer}
        sizeBytes: {type: integer}
    ClusterSettings:
      type: object
      properties:
        runRetentionMs: {type: integer, minimum: 2000}
        historyRetentionMs: {type: integer, minimum: 1}
        runQuotaBytes: {type: integer, minimum: 1}
        keyBufferTimeoutMs: {type: integer, minimum: 1}
        erasureTimeoutMs: {type: integer, minimum: 1}
        randomSecret: {$ref: "#/components/schemas/RandomSecret"}
    Cluster:
      type: object
      required:
        [clusterId, mapVersion, replicationFactor, stateMachineVersion, controllerAvailable,
         settled, nodes, partitions, controller]
      properties:
        clusterId: {type: string}
        mapVersion: {type: integer}
        replicationFactor: {type: integer}
        stateMachineVersion: {type: integer}
        controllerAvailable: {type: boolean}
        settled: {type: boolean}
        reportAgeMs:
          type: integer
          description: The age of the oldest report of a node that is not dead.
        timeoutsHeld: {type: boolean}
        awaitingRestore: {type: boolean}
        backup:
          type: object
          description: Present if this node has a backup-location.
          required: [behind, missingSlotCount]
          properties:
            windowStart: {type: integer, description: That of the newest backup that can be restored.}
            ageMs: {type: integer}
            behind: {type: boolean, description: No backup of the last two intervals can be restored.}
            missingSlotCount: {type: integer, description: The slots that await a full copy.}
            failure: {type: string, description: Why the last attempt failed.}
        restored: {type: boolean, description: Restored runs record only certain or chosen versions.}
        chosenVersions: {type: object, additionalProperties: {type: integer}}
        leaderRegions: {type: array, items: {type: string}}
        regions:
          type: array
          description: The named regions, and the effect of losing each with all dead nodes and those without a region.
          items:
            type: object
            required: [name, nodeCount, criticalGroupCount, lossKeepsNodeMajority]
            properties:
              name: {type: string}
              nodeCount: {type: integer}
              criticalGroupCount: {type: integer, description: The groups that would lack a majority. 0 means that the cluster survives.}
              lossKeepsNodeMajority: {type: boolean, description: The other nodes can establish cluster time after they all restart.}
        criticalHosts:
          type: array
          description: The hosts without which some partitions, or the controller group, lack a majority.
          items:
            type: object
            required: [host, groupCount]
            properties:
              host: {type: string}
              groupCount: {type: integer}
        timeEpoch:
          type: integer
          description: Rises with each correction of time.
        timeAheadMs:
          type: integer
          description: How far cluster time, or a log's time, is ahead of a majority of wall clocks.
        awaitingTimeCorrection:
          type: boolean
          description: Nothing is accepted until the wall clocks reach the logs' time, or time is corrected.
        settings: {$ref: "#/components/schemas/ClusterSettings"}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        controller: {$ref: "#/components/schemas/Partition"}
    Recovery:
      type: object
      required:
        [partitionId, firstSlot, endSlot, survivorNodeId, survivorLastIndex, lostNodeIds, warning,
         executed]
      properties:
        partitionId: {type: integer}
        firstSlot: {type: integer}
        endSlot: {type: integer}
        survivorNodeId: {type: integer}
        survivorLastIndex: {type: integer}
        lostNodeIds: {type: array, items: {type: integer}}
        clusterId: {type: string}
        lostNodes:
          description: Before you accept the loss, check that none of these addresses answers.
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              httpAddress: {type: string}
        warning: {type: string}
        executed: {type: boolean}
    Health:
      type: object
      required: [status, pid]
      properties:
        status: {type: string, enum: [live, ready]}
        pid: {type: integer}
