# One bad block on each disk lost records that were intact elsewhere

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** Of 20 recent records of a file, the headers of records 2, 5 and 8 were zeroed, each on another of the three stopped
nodes. After `node accept-loss`, records 8 to 19 gave `EIO`, although each had two or three intact copies. The same damage in a
journal rolled the shard back.

**Cause.** A segment in the index has no gap, so the replay dropped every record after a missing one. Each member kept a prefix, and
the catch-up gave all of them the longest prefix.

**Fix.** A start that finds a loss keeps those records as *detached records*: a list of locations beside the segments, stored in the
index's checkpoint row. Their containers are neither released nor compacted. A catch-up without a trusted source first copies the
prefixes as before. It then extends each segment for which any node lists detached records, one record at a time, from its own disk or
any source. The result is what the members would have had without the damage. A node discards the list of a group once it is trusted
in it, or deletes its replica. An undamaged disk has no such list, and a catch-up from a trusted member
uses it only for a record that is damaged there. An independent test of the fix, by a model, found that this case had hung the record's reads.

**Rejected.** A placeholder for the gap inside the segment, to be repaired like a damaged record. The gap may span several records of
unknown sizes, which the digests count, and the node would report a length that it does not have. That would also change the ordinary
case of one damaged disk.

**Limits.**
- A node keeps at most 262,144 detached records, and logs an excess.
- Pinned containers could block the very catch-up that unpins them. So a node discards the list, with a warning, if it would otherwise
  refuse a record other than file data.
- The records after one that no node has are still lost, because a segment cannot have a gap.
- An index rebuild cannot tell that a whole container is missing, so it keeps no list unless it finds other damage.

**Tests.** The cases of `test_records_after_a_gap.py` fail without the fix. `DetachedRecordsTest` covers the pins.
**Cost:** three new optional fields, and none at run time without damage. An earlier release ignores the fields.
