package fsutil

// RecoveryDirectoryName is the directory of fsck at the root of a volume. Only root may enter it, so a walk of a
// directory that can be a mount point must skip it.
const RecoveryDirectoryName = "lost+found"
