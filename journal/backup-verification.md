# Verifying the backup location

**Problem.** A backup was listed if its manifest existed. Testers showed listed backups whose chunks were in another location, and one lost object
made up to 1,440 later backups useless while the status was healthy.

## Exports in another location

| Option | Result |
|---|---|
| Read the export's marker before adopting it | Rejected. A copy of the old location can have the marker without the chunks. Nodes of 0.4.0 would also offer the same export for ever |
| Name the location in the plan | Rejected. The same path can be another mount, and deleted objects go unnoticed |
| List the chunks, and publish the rest as a partial backup | Chosen. The sequence number advances, so every release drops its export |

## Damage

| Option | Result |
|---|---|
| Read the whole chain in each cycle | Rejected. One node would read the bytes of the whole cluster |
| Check the existence of every needed chunk, and read a sample | Chosen. The work after a backup is bounded by the chunks of one base, 32 objects of each kind |
| Delete the manifest of a damaged backup | Rejected. The operator may still repair the object, or a copy of the location may be in progress |
| Record the damage as an object beside the manifests | Chosen. It comes with the same listing, and outlasts the coordinator |
| Copy only the damaged slots again | Not built. The listing would need the manifests, and not only their names |

Only chunks that the newest backup needs are checked. Every backup between such a chunk and the newest one needs it too, so the names suffice to say which are lost.
Damage to a chunk that only older backups need is found by `restore --verify-only`. None of these costs was measured.

## Wrong answers of the status

After a correction of cluster time, the newest backup's window could be in the future, and its age stayed 0. The age is now at least the time since the node learned of
the backup. `restore --verify-only` verified another cluster's backup if the cluster had none; it now does so only in a cluster that awaits a restore. Both were found by reading, and have no test.
