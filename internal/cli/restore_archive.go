package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/archive"
	"github.com/hulvane/epilog/internal/cli/restore"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/store"
)

type restoreArchiveFlags struct {
	Archive string         `group:"Archive:" and:"archive" placeholder:"LOCATION" help:"Build the backup from this output of 'epilog archive'."`
	At      *archiveTarget `group:"Archive:" and:"archive" placeholder:"TIME|INDEX" help:"State to restore: a time in RFC 3339, an age such as 2h, an index, or 'latest'."`
}

// archiveTarget is a flag's archive.Target.
type archiveTarget archive.Target

func (t *archiveTarget) UnmarshalText(text []byte) error {
	var instant pastTime
	index, err := strconv.ParseUint(string(text), 10, 64)
	switch {
	case strings.EqualFold(string(text), "latest"):
	case err == nil && index > 0:
		t.Index = index
	case err != nil && instant.UnmarshalText(text) == nil && !time.Time(instant).IsZero():
		t.Time = time.Time(instant)
	default:
		return fmt.Errorf("%.64q is not a time such as 2027-01-31T09:30:00Z, an age such as 2h, an index or 'latest'",
			text)
	}
	return nil
}

// checkSource also chooses the path of the backup that --archive creates.
func (c *restorePlanCommand) checkSource() error {
	if c.Archive == "" {
		if c.Path == "" {
			return newExitError(exitUsage, "pass a backup file, or --archive and --at")
		}
		return nil
	}
	c.Path = cmp.Or(c.Path, strings.TrimSuffix(c.Output, filepath.Ext(c.Output))+".backup")
	if filepath.Clean(c.Path) == filepath.Clean(c.Output) {
		return newExitError(exitUsage, "the backup and the plan would both be %s; pass another --output", c.Path)
	} else if _, err := os.Lstat(c.Path); err == nil {
		return newExitError(exitRefused, "%s already exists, and --archive would replace it; delete it, or pass "+
			"another --output", c.Path)
	}
	return nil
}

// extractBackup writes the archive's state at --at to c.Path. Unless the plan trusts that backup, it also returns
// the access rights of the archive's newest state.
func (c *restorePlanCommand) extractBackup(ctx context.Context, streams *console) ([]*restore.AccessState, error) {
	source, err := openArchive(c.Archive)
	if err != nil {
		return nil, err
	}
	progress := terminal.StartSpinner(streams.stderr, "replaying the archive")
	defer progress.Stop()
	var newest []*restore.AccessState
	readAccess := func(_ backup.Header, view *store.View) error {
		state, err := restore.ReadViewAccess(view, "the archive")
		newest = append(newest, state)
		return err
	}
	target, directory := archive.Target(*c.At), filepath.Dir(c.Path)
	write := func(file *os.File) ([]*restore.AccessState, error) {
		err := source.Replay(ctx, target, directory, func(header backup.Header, view *store.View) error {
			output := bufio.NewWriter(file)
			err := cmp.Or(backup.Write(output, header, view), output.Flush())
			if err == nil && !c.TrustBackup && target == (archive.Target{}) {
				return readAccess(header, view)
			}
			return err
		})
		if err == nil && !c.TrustBackup && newest == nil {
			err = source.Replay(ctx, archive.Target{}, directory, readAccess)
			if gap, isGap := errors.AsType[*archive.UnreachableError](err); isGap {
				progress.Stop()
				streams.printNotice("The archive has a gap after index %d, at %s, and no later checkpoint. So it "+
					"cannot tell what was revoked since.", gap.Last.Index, formatTime(gap.Last.Time))
				err = source.Replay(ctx, archive.Target{Index: gap.Last.Index}, directory, readAccess)
			}
			if err != nil {
				err = fmt.Errorf("read the archive's newest revocations, which --trust-backup skips: %w", err)
			}
		}
		return newest, err
	}
	return writeOutputFile(c.Path, renameio.WithPermissions(0o600), write)
}
