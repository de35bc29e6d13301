// Package powerloss shows a test what a power loss would leave of a directory.
//
// It observes the real fsync and fdatasync calls of the test process and of its
// children, so it covers files that libraries write and knows no file format. It
// needs Linux 5.7 and no privileges.
//
// Its model is the least that POSIX promises. Syncing a file makes that file's
// content durable, and syncing a directory makes that directory's entries durable.
// Every other change may survive or not, independently for each sector and entry.
// No other call, such as syncfs, counts as a sync.
//
// A test creates a Disk, runs the code under test in Disk.Root, takes a Snapshot at
// any instant, and recovers from the directories that Snapshot.WriteImage builds.
// Snapshot.CrashProcess puts a restart between the snapshot and the power loss.
//
// InjectErrors uses the same interception to make single system calls fail.
package powerloss
