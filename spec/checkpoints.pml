/* The vote, restart and epoch rules of internal/core/finality. Run it with spec/check.

   Four signers: three honest processes and a Byzantine one that has cast every possible vote, so two
   honest votes are a certificate. A certificate can reach any signer at any time, and a signer learns
   no more than its next vote needs, which is the worst case for recovery. Timers and the choice of a
   candidate are nondeterministic, which covers timeouts and early skips, and regular and tie-break
   views. Tie-break votes, nominations and relays only select among these steps, so they are omitted.
   A vote is logged after its certificates, so a torn write is a power loss before the vote.

   The property: all finalized blocks are on one chain.

          genesis         With EPOCHS, A ends epoch 0, which has the views 1 and 2.
           /   \          Epoch 1 starts with view 5 and finalizes C or D.
          A     B         Otherwise there is one epoch with the views 1 to 3, which votes
         / \              for A and B, and with DEEP_CHAIN also for C.
        C   D

   Scenario macros: DEEP_CHAIN, POWER_LOSS, COMPACTION, EPOCHS, LOST_LOG_COUNT=n, UNREVEALED_ROLLBACK.
   Each BREAK_ macro removes one rule. */

#define A 1
#define B 2
#define C 4
#define D 8
#define BLOCK_INDEX(block) ((block) == D -> 3 : (block) / 2)

#define NOTARIZE 1
#define FINALIZE 2
#define SKIP 3

#define VIEW_LIMIT 6
#define NEXT_EPOCH_VIEW 5
#define EPOCH_OF(view) ((view) >= NEXT_EPOCH_VIEW)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifndef LOST_LOG_COUNT
#define LOST_LOG_COUNT 0
#endif
#ifndef RECOVERY_MARGIN
#define RECOVERY_MARGIN 3
#endif

/* Votes that have left their signers, as masks of honest signers. A quorum is normalized to 7. */
byte notarize_votes[VIEW_LIMIT * 4], skip_votes[VIEW_LIMIT];
byte finalize_votes[4], finalize_view[4]; /* By block. */
#ifdef BREAK_QUORUM
#define IS_QUORUM(mask) ((mask) != 0)
#else
#define IS_QUORUM(mask) (((mask) & ((mask) - 1)) != 0)
#endif
#define IS_SKIPPED(view) IS_QUORUM(skip_votes[view])
#define IS_CERTIFIED(view) (IS_SKIPPED(view) || notarized_blocks[view] != 0)

/* Masks of blocks, derived from the votes. */
byte notarized_blocks[VIEW_LIMIT], justified_blocks[VIEW_LIMIT], finalized_blocks;
bool is_epoch_ended;

/* Each signer's durable log. first_open_view is the later of first_voting_view and the truncation point. */
byte current_view[3] = 1, first_open_view[3], skipped_views[3], highest_finalize_view[3];
bool has_notarized[3], is_recovering[3], has_lost_log[3];

/* The vote of signer 0 that awaits its fsync. */
byte unsynced_kind, unsynced_view, unsynced_block;

hidden byte each_view, anchor_view, extensions;

/* The candidates that have the given anchor on their selected chain and do not pass an epoch's end. */
#if defined(EPOCHS) && !defined(BREAK_EPOCH_CAP)
#define ABOVE_A A
#else
#define ABOVE_A (A | C)
#endif
#define ABOVE_START(view) (EPOCH_OF(view) -> (C | D) : (ABOVE_A | B))
#ifdef BREAK_CHAIN_CHECK
#define ABOVE_ANCHORS(view, anchors) ((anchors) != 0 -> ABOVE_START(view) : 0)
#else
#define ABOVE_ANCHORS(view, anchors) ((((anchors) & A) != 0 -> ABOVE_A : 0) | ((anchors) & ~A))
#endif
#ifdef BREAK_SKIP_JUSTIFICATION
#define IS_PASSABLE(view) IS_CERTIFIED(view)
#else
#define IS_PASSABLE(view) IS_SKIPPED(view)
#endif

/* findJustifiedAnchor and the Chain's check, for every view. */
inline update_justified_blocks() {
  for (each_view : 1 .. VIEW_LIMIT - 1) {
    anchor_view = each_view - 1;
    extensions = 0;
    do
    :: anchor_view == 0 || anchor_view == NEXT_EPOCH_VIEW - 1 -> extensions = extensions | ABOVE_START(each_view); break
    :: else ->
       extensions = extensions | ABOVE_ANCHORS(each_view, notarized_blocks[anchor_view]);
       if
       :: IS_PASSABLE(anchor_view) -> anchor_view--
       :: else -> break
       fi
    od;
    justified_blocks[each_view] = extensions
  }
  skip
}

inline report_finalization(block) {
  finalized_blocks = finalized_blocks | block;
  is_epoch_ended = is_epoch_ended || block == A;
  assert(((finalized_blocks & B) == 0 || finalized_blocks == B) && (finalized_blocks & (C | D)) != (C | D))
}

inline add_vote(mask) {
  mask = mask | (1 << _pid);
  mask = (IS_QUORUM(mask) -> 7 : mask)
}

inline send_vote(kind, view, block) {
  if
  :: kind == NOTARIZE ->
     add_vote(notarize_votes[view * 4 + BLOCK_INDEX(block)]);
     notarized_blocks[view] = notarized_blocks[view] | (notarize_votes[view * 4 + BLOCK_INDEX(block)] == 7 -> block : 0)
  :: kind == FINALIZE ->
     finalize_view[BLOCK_INDEX(block)] = view;
     add_vote(finalize_votes[BLOCK_INDEX(block)]);
     if
     :: finalize_votes[BLOCK_INDEX(block)] == 7 -> report_finalization(block)
     :: else
     fi
  :: kind == SKIP -> add_vote(skip_votes[view])
  fi;
  update_justified_blocks()
}

inline enter_view(next_view) {
  has_notarized[_pid] = has_notarized[_pid] && current_view[_pid] >= next_view;
  current_view[_pid] = MAX(current_view[_pid], next_view)
}

/* A vote is logged with its certificates, so the view that it reaches is durable too. */
inline log_vote(kind, view, block) {
  printf("signer %d: kind %d, view %d, block %d\n", _pid, kind, view, block);
  enter_view(view + (kind == FINALIZE));
  has_notarized[_pid] = has_notarized[_pid] || kind == NOTARIZE;
  skipped_views[_pid] = skipped_views[_pid] | (kind == SKIP -> 1 << view : 0);
#ifdef EPOCHS
  highest_finalize_view[_pid] = MAX(highest_finalize_view[_pid], (kind == FINALIZE && !EPOCH_OF(view) -> view : 0));
#endif
}

inline cast_vote(kind, view, block) {
  if
#ifdef POWER_LOSS
  :: _pid == 0 ->
     unsynced_kind = kind; unsynced_view = view; unsynced_block = block;
#if defined(BREAK_SEND_AFTER_SYNC)
     send_vote(kind, view, block)
#elif defined(BREAK_COUNT_AFTER_SYNC)
     if
     :: kind == FINALIZE && IS_QUORUM(finalize_votes[BLOCK_INDEX(block)] | 1) -> report_finalization(block)
     :: else
     fi
#endif
#endif
  :: else -> log_vote(kind, view, block); send_vote(kind, view, block)
  fi
}

#ifdef BREAK_EPOCH_START
#define MAY_START_EPOCH (((notarized_blocks[1] | notarized_blocks[2]) & A) != 0)
#else
#define MAY_START_EPOCH is_epoch_ended
#endif
#define IS_IDLE (_pid != 0 || unsynced_kind == 0)
#define IS_OPEN(view) (IS_IDLE && !is_recovering[_pid] && view >= first_open_view[_pid] && EPOCH_OF(view) >= EPOCH_OF(current_view[_pid]))
#define IS_CURRENT(view) (view >= current_view[_pid] && (view == 1 || (view == NEXT_EPOCH_VIEW -> MAY_START_EPOCH : IS_CERTIFIED(view - 1))))

#ifdef BREAK_SINGLE_NOTARIZE
#define HAS_NOTARIZED(view) false
#else
#define HAS_NOTARIZED(view) (has_notarized[_pid] && view == current_view[_pid])
#endif
#ifdef BREAK_EXCLUSION
#define HAS_SKIPPED(view) false
#else
#define HAS_SKIPPED(view) ((skipped_views[_pid] & (1 << view)) != 0)
#endif

/* Two reductions keep the search small. A vote that no counterexample needs only restricts its signer,
   so omitting it loses none: nobody joins a complete certificate, and each block is finalized in at
   most one view. */
#define IS_NEEDED(mask) (((mask) & (1 << _pid)) == 0)
#define IS_FINALIZE_NEEDED(view, block) \
  (IS_NEEDED(finalize_votes[BLOCK_INDEX(block)]) && (finalize_view[BLOCK_INDEX(block)] == 0 || finalize_view[BLOCK_INDEX(block)] == view))

/* Where A and B are interchangeable, the first notarize vote names A. */
#if defined(EPOCHS) || defined(DEEP_CHAIN)
#define IS_CANONICAL(block) true
#else
#define IS_CANONICAL(block) (block == A || (notarize_votes[1 * 4] | notarize_votes[2 * 4] | notarize_votes[3 * 4]) != 0)
#endif

/* Notarize may follow skip. Finalize may be for a past view; it ends its view, so no skip follows it. */
#define BLOCK_VOTES(view, block) \
  :: d_step { IS_NEEDED(notarize_votes[view * 4 + BLOCK_INDEX(block)]) && IS_OPEN(view) && IS_CURRENT(view) && \
       IS_CANONICAL(block) && !HAS_NOTARIZED(view) && (justified_blocks[view] & block) != 0 -> cast_vote(NOTARIZE, view, block) } \
  :: d_step { IS_FINALIZE_NEEDED(view, block) && IS_OPEN(view) && \
       (notarized_blocks[view] & block) != 0 && !HAS_SKIPPED(view) -> cast_vote(FINALIZE, view, block) }
#define SKIP_VOTE(view) :: d_step { IS_NEEDED(skip_votes[view]) && IS_OPEN(view) && IS_CURRENT(view) -> cast_vote(SKIP, view, 0) }

/* Compaction truncates at a notarized view. */
inline compact_log(view) {
  enter_view(view + 1);
  skipped_views[_pid] = skipped_views[_pid] & ~((1 << view) - 1);
#ifndef BREAK_TRUNCATION_POINT
  first_open_view[_pid] = MAX(first_open_view[_pid], view);
#endif
}

inline clear_log() {
  printf("signer %d loses its log\n", _pid);
  has_lost_log[_pid] = true;
  current_view[_pid] = 1; first_open_view[_pid] = 0; skipped_views[_pid] = 0; highest_finalize_view[_pid] = 0; has_notarized[_pid] = false
}

/* Recovery needs a quorum of other signers: both honest ones, and the Byzantine one, which reveals nothing. */
#define PEER(offset) ((_pid + offset) % 3)
#ifdef BREAK_RELIABLE_REPLIES
#define IS_RELIABLE(peer) true
#else
#define IS_RELIABLE(peer) (!is_recovering[peer] && current_view[peer] >= first_open_view[peer])
#endif
#define REPLY_VIEW MAX(current_view[PEER(1)], current_view[PEER(2)])
#define REPLY_ANCHOR_VIEW MAX(highest_finalize_view[PEER(1)], highest_finalize_view[PEER(2)])
#ifdef BREAK_RECOVERY_CATCH_UP
#define IS_PASSED(view) true
#else
#define IS_PASSED(view) (view >= REPLY_VIEW || IS_SKIPPED(view))
#endif
/* tryResume: the recovering signer holds a justified anchor, at least the replies', that does not end the epoch. */
#if defined(EPOCHS) && !defined(BREAK_RECOVERY_EPOCH_END)
#define IS_EPOCH_OPEN (EPOCH_OF(REPLY_VIEW) || (notarized_blocks[2] & B) != 0 || \
  (IS_PASSED(2) && ((REPLY_ANCHOR_VIEW <= 1 && (notarized_blocks[1] & B) != 0) || (REPLY_ANCHOR_VIEW == 0 && IS_PASSED(1)))))
#else
#define IS_EPOCH_OPEN true
#endif
#define MAY_RESUME (IS_RELIABLE(PEER(1)) && IS_RELIABLE(PEER(2)) && EPOCH_OF(current_view[PEER(1)]) == EPOCH_OF(current_view[PEER(2)]) && IS_EPOCH_OPEN)

inline complete_recovery() {
  is_recovering[_pid] = false;
  current_view[_pid] = REPLY_VIEW;
  first_open_view[_pid] = REPLY_VIEW - 1 + RECOVERY_MARGIN;
  /* A first voting view closes no view of a later epoch. */
  first_open_view[_pid] = (EPOCH_OF(first_open_view[_pid]) > EPOCH_OF(REPLY_VIEW) -> NEXT_EPOCH_VIEW - 1 : first_open_view[_pid]);
  printf("signer %d recovers with first voting view %d\n", _pid, first_open_view[_pid])
}

active [3] proctype run_signer() {
  d_step { update_justified_blocks() };
end:
  do
  BLOCK_VOTES(1, A) BLOCK_VOTES(1, B) SKIP_VOTE(1)
  BLOCK_VOTES(2, A) BLOCK_VOTES(2, B) SKIP_VOTE(2)
#ifdef EPOCHS
  BLOCK_VOTES(5, C) BLOCK_VOTES(5, D)
#else
  BLOCK_VOTES(3, A) BLOCK_VOTES(3, B)
#endif
#if defined(DEEP_CHAIN) || defined(BREAK_EPOCH_CAP)
  BLOCK_VOTES(2, C)
#endif
#ifdef DEEP_CHAIN
  BLOCK_VOTES(3, C)
#endif
#ifdef POWER_LOSS
  :: d_step { !IS_IDLE && (unsynced_kind != FINALIZE || IS_FINALIZE_NEEDED(unsynced_view, unsynced_block)) ->
       log_vote(unsynced_kind, unsynced_view, unsynced_block); send_vote(unsynced_kind, unsynced_view, unsynced_block);
       unsynced_kind = 0; unsynced_view = 0; unsynced_block = 0 }
  :: d_step { !IS_IDLE -> printf("signer 0 loses power\n"); unsynced_kind = 0; unsynced_view = 0; unsynced_block = 0 }
#endif
#ifdef COMPACTION
  :: d_step { _pid == 0 && notarized_blocks[2] != 0 -> compact_log(2) }
  :: d_step { _pid == 0 && notarized_blocks[3] != 0 -> compact_log(3) }
#endif
#if LOST_LOG_COUNT > 0
  :: d_step { _pid < LOST_LOG_COUNT && !has_lost_log[_pid] -> clear_log(); is_recovering[_pid] = true }
  :: d_step { is_recovering[_pid] && MAY_RESUME -> complete_recovery() }
  :: d_step { first_open_view[_pid] > current_view[_pid] && first_open_view[_pid] <= VIEW_LIMIT && IS_CERTIFIED(first_open_view[_pid] - 1) ->
       enter_view(first_open_view[_pid]) }
#endif
#ifdef UNREVEALED_ROLLBACK
  /* An old log that looks intact, or an operator override. The replies come from the Byzantine signer and
     from one that never received the lost votes. */
  :: d_step { _pid == 0 && !has_lost_log[_pid] -> clear_log() }
#endif
  od
}
