/* The processes/ record of one node, and the verdict on its disk that decides whether a copy is
   intact. docs/internals/model.md explains the abstractions. */

#ifndef PROCESS_COUNT
#define PROCESS_COUNT 5
#endif

mtype:variant = { Unmodified,
  MutantRegisterBeforeSync,
  MutantOnlyLastIncarnation,
  MutantVoteBeforeRegistration,
  MutantVerdictEndsWithProcess,
  MutantAcceptEarlierLink,
  MutantVerdictOnReturningDisk,
  WitnessLimitReplacedDiskReturns,
  WitnessCopyIsRenewed,
  WitnessLimitStoreOnSameDisk
}
#include "variant.pml"

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)

/* `disk_epoch` is the incarnation of the last process whose disk was old. `replaced_incarnation` is the last one
   before an empty disk, which may only have been a start without the volume. */
typedef Record { byte incarnation, disk_epoch, replaced_incarnation }
typedef Disk {
  byte incarnations;  /* A bit mask. */
  byte disk_epoch;    /* The one in which a leader has created or renewed the node's copy of a log. */
  byte last_voter     /* The last process whose promises the copy has. Zero without a copy. */
}
Record record, record_backup;
Disk disk, disk_backup, empty_disk;

/* Incarnations count from 1 here. Real ones are random, so only the order of their links is known. */
byte process = 1, last_voter = 1;
byte registrations[PROCESS_COUNT + 1];  /* The incarnations that each process has presented. It can arrive late. */
byte newest_link = 1;
bool is_registered = true, has_bad_disk;
bool is_unmounted;  /* The last process has started without the volume, which is in disk_backup. */
bool has_replacement_voted, is_excepted;  /* A copy was created on an empty disk; a replaced disk has returned. */
byte disk_epoch;  /* From the process's fresh read. */

#define MAY_VOTE (is_registered || IS(MutantVoteBeforeRegistration))
#define IS_INTACT (disk.last_voter != 0 && disk.disk_epoch == disk_epoch)

inline start_process() {
  process++;
  has_bad_disk = has_bad_disk || is_unmounted;
  is_unmounted = false;
  is_registered = false;
  disk_epoch = disk.disk_epoch
}

inline copy_disk(destination, source) {
  destination.incarnations = source.incarnations;
  destination.disk_epoch = source.disk_epoch;
  destination.last_voter = source.last_voter
}

proctype run_registration(byte sender) {
end:
  do
  :: d_step {
      registrations[sender] != 0 && (sender >= newest_link || IS(MutantAcceptEarlierLink)) ->
      newest_link = MAX(newest_link, sender);
      if
      :: record.incarnation == sender
      :: record.incarnation != sender && registrations[sender] == BIT(sender) ->
        record.replaced_incarnation = (IS(MutantVerdictOnReturningDisk) -> 0 : record.incarnation)
      :: registrations[sender] != BIT(sender) && !HAS(registrations[sender], record.incarnation) ->
        if
        :: HAS(registrations[sender], record.replaced_incarnation) -> is_excepted = true
        :: else ->
          assert(has_bad_disk);  /* A false verdict on two nodes would end a healthy log. */
          record.disk_epoch = sender
        fi;
        record.replaced_incarnation = 0
      :: else -> record.disk_epoch = (IS(MutantVerdictEndsWithProcess) -> 0 : record.disk_epoch)
      fi;
      record.incarnation = sender
    }
  od
}

proctype run_node() {
end:
  do
  :: d_step { disk.incarnations = disk.incarnations | BIT(process) }
  :: d_step {
      registrations[process] == 0 && (HAS(disk.incarnations, process) || IS(MutantRegisterBeforeSync)) ->
      registrations[process] = BIT(process) | (disk.incarnations & (IS(MutantOnlyLastIncarnation) -> BIT(process - 1) : 255))
    }
  :: d_step { !is_registered && record.incarnation == process -> is_registered = true; disk_epoch = record.disk_epoch }
  :: d_step {  /* An intact copy has the promises of every earlier process. DISK_REPORT covers those of one process. */
      MAY_VOTE && IS_INTACT ->
      assert(disk.last_voter == last_voter || (has_replacement_voted && !IS(WitnessLimitReplacedDiskReturns) && is_excepted));
      last_voter = process;
      disk.last_voter = process
    }
  :: d_step {
      MAY_VOTE && !IS_INTACT ->
      WITNESS(WitnessCopyIsRenewed, true);
      has_replacement_voted = has_replacement_voted || disk.last_voter == 0;
      disk.disk_epoch = disk_epoch;
      last_voter = process;
      disk.last_voter = process
    }
  od
}

proctype run_faults() {
end:
  do
  :: d_step { process < PROCESS_COUNT -> start_process() }
  :: d_step {  /* A backup, between two processes or after the last vote of one. */
      process < PROCESS_COUNT ->
      copy_disk(disk_backup, disk);
      record_backup.incarnation = record.incarnation;
      record_backup.disk_epoch = record.disk_epoch;
      start_process()
    }
  :: d_step {  /* A start without the volume. A second one before a registration makes the real disk seem old. */
      process < PROCESS_COUNT ->
      has_bad_disk = has_bad_disk || !is_registered;
      copy_disk(disk_backup, disk);
      record_backup.incarnation = record.incarnation;
      record_backup.disk_epoch = record.disk_epoch;
      copy_disk(disk, empty_disk);
      start_process();
      is_unmounted = true
    }
  :: d_step { process < PROCESS_COUNT && is_unmounted -> copy_disk(disk, disk_backup); is_unmounted = false; start_process() }
  :: d_step {  /* Without a backup, the disk is empty. */
      process < PROCESS_COUNT ->
      copy_disk(disk, disk_backup);
      has_bad_disk = true;
      if
      :: IS(WitnessLimitStoreOnSameDisk) ->
        record.incarnation = record_backup.incarnation;
        record.disk_epoch = record_backup.disk_epoch
      :: else
      fi;
      start_process()
    }
  od
}

init {
  byte sender;
  atomic {
    record.incarnation = 1;
    record_backup.incarnation = 1;
    disk.incarnations = BIT(1);
    disk.last_voter = 1;
    registrations[1] = BIT(1);
    for (sender : 1 .. PROCESS_COUNT) { run run_registration(sender) }
    run run_node();
    run run_faults()
  }
}
