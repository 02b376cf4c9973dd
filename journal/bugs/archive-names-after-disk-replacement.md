# A replaced disk repeated archived names

**Found by** an independent model testing the operator's procedures.

**Symptom.** An operator moved each node's archive to other storage, and replaced the disks in turn. The new segments replaced the old ones there, and 1,400 of 2,500 orders were lost.

**Cause.** A log continued its numbers only from the files that it could see.

**Fix.** With an archive, each start raises the number to the time in units of 10 ms. A suffix for each disk would have needed no clock, but released programs read only the present names, and one sequence keeps the moved files in order.

**Cost.** Numbers have gaps between starts. A clock that is set back into an earlier disk's range of numbers can still repeat a name, but those ranges are a tiny part of all times.

**Test.** `RealDirectoryTest.ReplacedDiskRepeatsNoNameThatWasMovedOutOfTheArchive`.
