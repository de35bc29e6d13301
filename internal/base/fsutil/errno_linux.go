package fsutil

import "golang.org/x/sys/unix"

// ext4 and XFS return EUCLEAN for invalid metadata and EBADMSG for its checksum. XFS also passes
// on the block layer's errors of the medium, the target, the transport and the integrity check.
var ioErrnos = []error{unix.EIO, unix.EUCLEAN, unix.EBADMSG, unix.ENODATA, unix.EREMOTEIO, unix.ENOLINK, unix.EILSEQ}
