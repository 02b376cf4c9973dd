/* Messages from one account to another, while both change their owners and the receiver is created.
   docs/internals/model.md explains the abstractions. */

#ifndef MESSAGE_COUNT
#define MESSAGE_COUNT 2
#endif
#ifndef FENCE_COUNT
#define FENCE_COUNT 2  /* Of both accounts together. */
#endif

mtype:variant = { Unmodified,
  MutantTransmitBeforeCommit,
  MutantTransmitBeforeOpeningCommits,
  MutantReturnFromOpenOutbox,
  MutantReceiptBeforeCommit,
  MutantReceiptAfterVoidBatch,
  MutantImmediateReceiptForDuplicate,
  MutantAcceptGap,
  MutantFailureKeepsNumber,
  MutantCountersOutsideRow,
  MutantUnknownReturnUsesNumber,
  WitnessDuplicateAtNextOwner,
  WitnessHandledAfterUnknownReturn,
  WitnessHandledAfterVoidTurn
}
#include "variant.pml"

/* Each call of send_message() has the next ID, and a set of messages has a bit for each ID. */
#define BIT(id) (1 << (id))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define FIRST(set) ((set) & -(set))

typedef SenderRow { byte sent, outbox, returned, acknowledged_count; bool is_open }
/* `failed` is the receiver's own outbox of returned messages. */
typedef ReceiverRow { byte handled, failed, handled_count; bool has_violation }

/* Owner 0 is the current one, whose committed row is the log's. Owner 1 is fenced, and does not know that. */
SenderRow senders[2], committed_senders[2];
ReceiverRow receivers[2], committed_receiver;
byte pending_receipts[2];

/* The network keeps everything, so it loses, delays, reorders and repeats at will. */
byte envelopes[MESSAGE_COUNT + 1];  /* The IDs, by sequence number. */
byte receipts;                      /* A bit for each sequence number. */

byte message_count, fence_count;
bool has_receiver, has_fenced_sender, has_fenced_receiver;

#define NUMBER(owner, id) (senders[owner].acknowledged_count + COUNT(senders[owner].outbox & (BIT(id) - 1)) + 1)
#define CONSUMED(row) (row.handled | row.failed)

inline copy_sender(target, source) {
  target.sent = source.sent;
  target.outbox = source.outbox;
  target.returned = source.returned;
  target.acknowledged_count = source.acknowledged_count;
  target.is_open = source.is_open
}

inline copy_receiver(target, source) {
  target.handled = source.handled;
  target.failed = source.failed;
  target.handled_count = source.handled_count;
  target.has_violation = source.has_violation
}

inline check_promise() {
  assert(!committed_receiver.has_violation);
  /* No message of a void turn. */
  assert((CONSUMED(committed_receiver) & ~committed_senders[0].sent) == 0);
  /* Never both handled and returned. */
  assert((CONSUMED(committed_receiver) & committed_senders[0].returned) == 0);
  /* None is lost. */
  assert((committed_senders[0].sent & ~(committed_senders[0].outbox | committed_senders[0].returned |
    CONSUMED(committed_receiver))) == 0);
  /* The first message of the outbox is never behind a gap, so a repetition gets through. */
  assert(committed_senders[0].acknowledged_count <= committed_receiver.handled_count);
  WITNESS(WitnessHandledAfterUnknownReturn, committed_senders[0].returned && committed_receiver.handled);
  WITNESS(WitnessHandledAfterVoidTurn, committed_receiver.handled == BIT(1) && !(committed_senders[0].sent & 1))
}

inline remove_first_message(owner) {
  senders[owner].outbox = senders[owner].outbox & ~FIRST(senders[owner].outbox)
}

#define IS_SENDER(owner) (owner == 0 || has_fenced_sender)
#define IS_RECEIVER(owner) (has_receiver && (owner == 0 || has_fenced_receiver))
#define CAN_TRANSMIT(owner, id) ((senders[owner].outbox & BIT(id)) && \
  ((committed_senders[owner].outbox & BIT(id)) || IS(MutantTransmitBeforeCommit)) && \
  (IS(MutantTransmitBeforeOpeningCommits) -> senders[owner].is_open : committed_senders[owner].is_open))

proctype run_sender(byte owner) {
end:
  do
  /* A fenced owner's new messages never commit, so they would only use up IDs. */
  :: d_step { owner == 0 && message_count < MESSAGE_COUNT ->
    senders[0].sent = senders[0].sent | BIT(message_count);
    senders[0].outbox = senders[0].outbox | BIT(message_count);
    message_count++
  }
  :: d_step { IS_SENDER(owner) && has_receiver && senders[owner].outbox -> senders[owner].is_open = true }
  /* The answer that the receiver is unknown may be outdated. */
  :: d_step { IS_SENDER(owner) && senders[owner].outbox && (!senders[owner].is_open || IS(MutantReturnFromOpenOutbox)) ->
    senders[owner].returned = senders[owner].returned | FIRST(senders[owner].outbox);
    senders[owner].acknowledged_count = senders[owner].acknowledged_count + IS(MutantUnknownReturnUsesNumber);
    remove_first_message(owner)
  }
  /* A receipt confirms the earlier numbers too. */
  :: d_step { senders[owner].is_open && senders[owner].outbox && receipts >= BIT(senders[owner].acknowledged_count + 1) ->
    senders[owner].acknowledged_count++;
    remove_first_message(owner)
  }
  od
}

inline consume_message(owner, id, number) {
  receivers[owner].has_violation = receivers[owner].has_violation || CONSUMED(receivers[owner]) >= BIT(id);
  pending_receipts[owner] = pending_receipts[owner] | BIT(number);
  receipts = receipts | (IS(MutantReceiptBeforeCommit) -> BIT(number) : 0)
}

#define HAS_ENVELOPE (IS_RECEIVER(owner) && (envelopes[number] & BIT(id)))
#define IS_NEXT (number == receivers[owner].handled_count + 1 || \
  (IS(MutantAcceptGap) && number > receivers[owner].handled_count))

proctype run_envelope(byte owner; byte id; byte number) {
end:
  do
  :: d_step { CAN_TRANSMIT(owner, id) && NUMBER(owner, id) == number -> envelopes[number] = envelopes[number] | BIT(id) }
  :: d_step { HAS_ENVELOPE && IS_NEXT ->
    consume_message(owner, id, number);
    receivers[owner].handled = receivers[owner].handled | BIT(id);
    receivers[owner].handled_count = number
  }
  /* The handler throws, or the account is suspended. */
  :: d_step { HAS_ENVELOPE && IS_NEXT ->
    consume_message(owner, id, number);
    receivers[owner].failed = receivers[owner].failed | BIT(id);
    receivers[owner].handled_count = number - IS(MutantFailureKeepsNumber)
  }
  :: d_step { HAS_ENVELOPE && number <= receivers[owner].handled_count ->
    WITNESS(WitnessDuplicateAtNextOwner, owner == 0 && has_fenced_receiver && !pending_receipts[0] && committed_senders[0].outbox);
    pending_receipts[owner] = pending_receipts[owner] | BIT(number);
    receipts = receipts | (IS(MutantImmediateReceiptForDuplicate) -> BIT(number) : 0)
  }
  od
}

proctype run_logs() {
end:
  do
  :: d_step { has_receiver = true }
  :: d_step { copy_sender(committed_senders[0], senders[0]); check_promise() }
  :: d_step {
    copy_receiver(committed_receiver, receivers[0]);
    receipts = receipts | pending_receipts[0];
    pending_receipts[0] = 0;
    check_promise()
  }
  :: d_step { IS(MutantReceiptAfterVoidBatch) -> receipts = receipts | pending_receipts[1] }
  /* A move is a commit and a fence. After a crash, the fenced owner takes no step. */
  :: d_step { fence_count < FENCE_COUNT ->
    fence_count++;
    has_fenced_sender = true;
    copy_sender(senders[1], senders[0]);
    copy_sender(committed_senders[1], committed_senders[0]);
    copy_sender(senders[0], committed_senders[0])
  }
  :: d_step { fence_count < FENCE_COUNT && has_receiver ->
    fence_count++;
    has_fenced_receiver = true;
    copy_receiver(receivers[1], receivers[0]);
    copy_receiver(receivers[0], committed_receiver);
    receivers[0].handled_count = (IS(MutantCountersOutsideRow) -> 0 : receivers[0].handled_count);
    pending_receipts[1] = pending_receipts[0];
    pending_receipts[0] = 0
  }
  od
}

hidden byte first_owner, first_id, first_number;

init {
  atomic {
    run run_logs();
    for (first_owner : 0 .. 1) {
      run run_sender(first_owner);
      for (first_id : 0 .. MESSAGE_COUNT - 1) {
        for (first_number : 1 .. first_id + 1) { run run_envelope(first_owner, first_id, first_number) }
      }
    }
  }
}
